package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.broker.proto.TransferRequest.FetchProducerState;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import io.rangelog.protocol.WireReader;
import io.rangelog.protocol.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares a table with one plain {@link SparseSequences} per producer. The producers pipeline,
 * skip sequences, forget their spans and resend old sequences, so that rows take all their forms.
 */
class ProducerTableModelTest {
  private static final int PRODUCER_COUNT = 40;
  private static final int STEP_COUNT = 150;

  private final ProducerBudget budget = new ProducerBudget(DataPlaneConfig.createDefault());
  private final Map<ProducerId, SparseSequences> model = new HashMap<>();

  private static final class Producer {
    final ProducerId id;
    final int maxSequenceStep;
    long firstReportedSequence;
    long nextSequence;

    Producer(SplittableRandom random) {
      id =
          random.nextInt(4) == 0
              ? ProducerId.createAutomatic(random)
              : ProducerId.fromHash(random.nextLong(), random.nextLong());
      maxSequenceStep = 1 << random.nextInt(8);
      nextSequence = random.nextInt(4) == 0 ? SpanSet.MAX_VALUE - 1_000_000 : random.nextInt(3);
      firstReportedSequence = nextSequence;
    }

    ProducerSummary createSummary(SplittableRandom random) {
      SpanSet spans = new SpanSet();
      long lowestSequence = Math.max(0, nextSequence - random.nextInt(4));
      switch (random.nextInt(30)) {
        case 0 -> firstReportedSequence = nextSequence + 1;
        case 1 -> spans.add(Math.max(0, nextSequence - random.nextInt(200)));
        case 2 -> spans.add(Math.max(0, nextSequence - random.nextInt(1000)), nextSequence);
        default -> {}
      }
      if (firstReportedSequence < lowestSequence && random.nextInt(4) > 0) {
        spans.add(firstReportedSequence, lowestSequence - 1);
      }
      for (int recordCount = random.nextInt(3); recordCount > 0; recordCount--) {
        nextSequence += 1 + random.nextInt(maxSequenceStep);
        spans.add(nextSequence);
      }
      SendTimes sendTimes = id.isAutomatic() ? new SendTimes(100, 300) : SendTimes.NONE;
      return new ProducerSummary(id, lowestSequence, spans, sendTimes);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tableAndItsPagesMatchTheModel(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    ProducerTable table = new ProducerTable(budget, 1, seed);
    List<Producer> producers =
        IntStream.range(0, PRODUCER_COUNT).mapToObj(_ -> new Producer(random)).toList();
    for (int step = 1; step <= STEP_COUNT; step++) {
      Producer producer = producers.get(random.nextInt(PRODUCER_COUNT));
      switch (random.nextInt(12)) {
        case 0 -> raiseFloor(table, producer, random);
        case 1 -> removeProducer(table, producer.id);
        default -> addBlock(table, producers, random);
      }
      assertThat(budget.getSpanBudget().getSpanCount()).isEqualTo(countBudgetedSpans());
      // Reading a whole set writes its tail back, so most steps must read only a few.
      checkStatuses(table, producer);
      if (step % 50 == 0) {
        checkPage(table);
        producers.forEach(each -> checkStatuses(table, each));
      }
    }
  }

  private void addBlock(ProducerTable table, List<Producer> producers, SplittableRandom random) {
    WireWriter summaries = new WireWriter();
    List<Long> expectedSendTimes = new ArrayList<>();
    for (int count = random.nextInt(1 << random.nextInt(9)); count > 0; count--) {
      ProducerSummary summary = producers.get(random.nextInt(PRODUCER_COUNT)).createSummary(random);
      summary.write(summaries);
      addToModel(summary, /* staleFloor= */ 0);
      if (summary.producerId().isAutomatic()) {
        expectedSendTimes.add(summary.sendTimes().maxSeconds());
      }
    }
    List<Long> sendTimes = new ArrayList<>();
    table.addSummaries(new WireReader(summaries.toByteArray()), 0, 0, sendTimes::add);
    assertThat(sendTimes).isEqualTo(expectedSendTimes);
  }

  private void raiseFloor(ProducerTable table, Producer producer, SplittableRandom random) {
    long staleFloor = Math.max(0, producer.nextSequence - random.nextInt(500));
    ProducerSummary summary = producer.createSummary(random);
    table.addSummary(summary, staleFloor, 0, 0);
    addToModel(summary, staleFloor);
  }

  private void removeProducer(ProducerTable table, ProducerId producerId) {
    table.removeIfIdle(producerId, Long.MAX_VALUE, /* idleTimeoutNanos= */ 0, /* nowNanos= */ 1);
    model.remove(producerId);
  }

  private void addToModel(ProducerSummary summary, long staleFloor) {
    SparseSequences sequences =
        model.computeIfAbsent(summary.producerId(), _ -> new SparseSequences());
    sequences.merge(summary.sequences(), staleFloor);
    if (sequences.getStaleFloor() > 0 && fitsInRow(sequences)) {
      // A row keeps a floor inside its only span as the start of that span.
      SpanSet spans = new SpanSet(sequences.spans);
      sequences.reset(spans.getFirst(0));
      sequences.merge(spans, 0);
    }
    sequences.lowestUnresolvedSequence = summary.lowestUnresolvedSequence();
  }

  private long countBudgetedSpans() {
    return model.values().stream()
        .filter(sequences -> !fitsInRow(sequences))
        .mapToLong(sequences -> sequences.spans.getSpanCount() + 1)
        .sum();
  }

  private static boolean fitsInRow(SparseSequences sequences) {
    SpanSet spans = sequences.spans;
    return sequences.getStaleFloor() == 0
        ? spans.isEmpty() || spans.getEnd() - 1 - spans.getLast(0) <= Long.SIZE
        : spans.getSpanCount() == 1 && sequences.getStaleFloor() >= spans.getFirst(0);
  }

  private void checkStatuses(ProducerTable table, Producer producer) {
    List<SequenceStatus> statuses = new ArrayList<>();
    List<SequenceStatus> expectedStatuses = new ArrayList<>();
    long firstSequence = Math.max(0, producer.nextSequence - 600);
    for (long sequence = producer.nextSequence + 70; sequence >= firstSequence; sequence--) {
      statuses.add(table.getStatus(producer.id, sequence));
      expectedStatuses.add(getExpectedStatus(producer.id, sequence));
    }
    assertThat(statuses).isEqualTo(expectedStatuses);
  }

  private SequenceStatus getExpectedStatus(ProducerId producerId, long sequence) {
    SparseSequences sequences = model.get(producerId);
    if (sequences == null) {
      return SequenceStatus.UNKNOWN_PRODUCER;
    }
    if (sequences.spans.contains(sequence)) {
      return SequenceStatus.STORED;
    }
    return sequence < sequences.getStaleFloor() ? SequenceStatus.STALE : SequenceStatus.NOT_STORED;
  }

  private void checkPage(ProducerTable table) {
    WireWriter entries = new WireWriter();
    table.writeEntries(FetchProducerState.getDefaultInstance(), entries, Integer.MAX_VALUE, 0);
    Map<ProducerId, SparseSequences> remaining = new HashMap<>(model);
    for (WireReader reader = new WireReader(entries.toByteArray()); reader.hasRemaining(); ) {
      PageEntry entry = PageEntry.read(reader, ProducerState.FORMAT_VERSION);
      SparseSequences expected = remaining.remove(entry.summary().producerId());
      assertThat(entry.summary().sequences()).isEqualTo(expected.spans);
      assertThat(entry.staleFloor()).isEqualTo(expected.getStaleFloor());
      if (!fitsInRow(expected)) {
        assertThat(entry.summary().lowestUnresolvedSequence())
            .isEqualTo(expected.lowestUnresolvedSequence);
      }
    }
    assertThat(remaining).isEmpty();
  }
}
