package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  private static final DataPlaneConfig CONFIG = DataPlaneConfig.createDefault();

  private final ProducerBudget budget = new ProducerBudget(CONFIG);
  private final ProducerTable table = new ProducerTable(budget, 1, 1);

  @Test
  void matchesModelUnderInsertionsRemovalsAndExport() {
    Random random = new Random(1);
    Map<Integer, SpanSet> model = new HashMap<>();
    Map<Integer, Integer> changeSteps = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      int producerIndex = random.nextInt(3000);
      long sequence = random.nextInt(6);
      addSequence(producerIndex, sequence, step);
      if (model.computeIfAbsent(producerIndex, _ -> new SpanSet()).add(sequence)) {
        changeSteps.put(producerIndex, step);
      }
      if (step % 1000 == 0) {
        int removalStep = step;
        removeIdleProducers(5000, step);
        model.keySet().removeIf(index -> removalStep - changeSteps.get(index) > 5000);
      }
    }
    WireWriter entries = new WireWriter();
    table.writeEntries(FetchProducerState.getDefaultInstance(), entries, Integer.MAX_VALUE, 50_000);
    ProducerTable copy = new ProducerTable(budget, 1, 2);
    copy.readEntries(new WireReader(entries.toByteArray()), ProducerState.FORMAT_VERSION, null, 0);

    assertThat(table.getProducerCount()).isEqualTo(model.size());
    for (int index = 0; index < 3000; index++) {
      for (long sequence = 0; sequence < 6; sequence++) {
        SequenceStatus expected = SequenceStatus.UNKNOWN_PRODUCER;
        if (model.containsKey(index)) {
          expected =
              model.get(index).contains(sequence)
                  ? SequenceStatus.STORED
                  : SequenceStatus.NOT_STORED;
        }
        assertThat(table.getStatus(new ProducerId(0, index), sequence)).isEqualTo(expected);
        assertThat(copy.getStatus(new ProducerId(0, index), sequence)).isEqualTo(expected);
      }
    }
  }

  @Test
  void rowMatchesASpanSetAroundTheLimitsOfItsBitmap() {
    Random random = new Random(1);
    for (int index = 0; index < 2000; index++) {
      ProducerId producerId = new ProducerId(0, index);
      SpanSet expected = new SpanSet();
      int maxSequence = 1 + random.nextInt(200);
      for (int step = 0; step < 8; step++) {
        SpanSet spans = new SpanSet();
        for (int spanCount = random.nextInt(3); spanCount > 0; spanCount--) {
          long first = random.nextInt(maxSequence);
          spans.add(first, first + random.nextInt(1 << random.nextInt(8)));
        }
        expected.addAll(spans);
        table.addSummary(new ProducerSummary(producerId, 0, spans), 0, 0);
        SpanSet actual = new SpanSet();
        LongStream.range(0, 400)
            .filter(sequence -> table.getStatus(producerId, sequence) == SequenceStatus.STORED)
            .forEach(actual::add);
        assertThat(actual).isEqualTo(expected);
      }
    }
  }

  @Test
  void scanCopiesEveryRemainingRowAlthoughRemovalsMoveRows() {
    Random random = new Random(1);
    int producerCount = 4000;
    for (int index = 0; index < producerCount; index++) {
      addSequence(index, 0, random.nextInt(100));
      addSequence(index, random.nextInt(100), 0);
    }
    ProducerTable copy = new ProducerTable(budget, 1, 2);
    FetchProducerState.Builder scan = FetchProducerState.newBuilder();
    long idleTimeoutNanos = 100;
    do {
      WireWriter entries = new WireWriter();
      scan.setNextRow(table.writeEntries(scan.build(), entries, 1000, 100).row());
      copy.readEntries(
          new WireReader(entries.toByteArray()), ProducerState.FORMAT_VERSION, null, 0);
      idleTimeoutNanos = Math.max(5, idleTimeoutNanos - random.nextInt(3));
      removeIdleProducers(idleTimeoutNanos, 100);
    } while (scan.getNextRow() != 0);

    assertThat(table.getProducerCount()).isBetween(1, producerCount / 2);
    assertThat(LongStream.range(0, producerCount).mapToObj(index -> new ProducerId(0, index)))
        .filteredOn(table::containsProducer)
        .hasSize(table.getProducerCount())
        .allMatch(producerId -> copy.getStatus(producerId, 0) == SequenceStatus.STORED);
  }

  @Test
  void keepsTheUnreportedSequencesOfACrashedClient() {
    for (long sequence = 0; sequence < 150_000; sequence += 3) {
      addSequence(0, sequence, 0);
    }

    assertThat(table.getStatus(new ProducerId(0, 0), 0)).isEqualTo(SequenceStatus.STORED);
  }

  @Test
  void producersShareTheSpanBudgetOnceItIsExceeded() {
    for (long sequence = 0; sequence < 2000; sequence += 200) {
      addSequence(0, sequence, 0);
    }
    budget
        .getSpanBudget()
        .addSparseRows(CONFIG.maxProducerCount() / 2, 2L * CONFIG.maxProducerCount());

    table.getSequenceSets().finishReconciliation(1, Long.MAX_VALUE, 0);

    assertThat(table.getStatus(new ProducerId(0, 0), 0)).isEqualTo(SequenceStatus.STALE);
    assertThat(table.getStatus(new ProducerId(0, 0), 1600)).isEqualTo(SequenceStatus.STORED);
  }

  @Test
  void deletedTableReturnsItsBudget() {
    budget.addProducer(/* idHash= */ 0, 2 * CONFIG.maxProducerCount() - 1);
    addSequence(0, 0, 0);
    table.publishAdmission();
    assertThat(budget.getAdmission())
        .isEqualTo(new ProducerAdmission(List.of(1L), true, false, false));

    table.releaseBudget();

    assertThat(budget.getAdmission()).isEqualTo(ProducerAdmission.ALL);
  }

  private void removeIdleProducers(long timeoutNanos, long nowNanos) {
    for (ProducerId producerId : table.findIdleProducers(timeoutNanos, nowNanos)) {
      table.removeIfIdle(producerId, Long.MAX_VALUE, timeoutNanos, nowNanos);
    }
  }

  private void addSequence(int producerIndex, long sequence, long nowNanos) {
    SpanSet sequences = new SpanSet();
    sequences.add(sequence);
    table.addSummary(
        new ProducerSummary(new ProducerId(0, producerIndex), sequence, sequences), 0, nowNanos);
  }
}
