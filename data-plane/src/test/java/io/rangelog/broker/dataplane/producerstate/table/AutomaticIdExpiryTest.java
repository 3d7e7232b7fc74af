package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.table.ProducerTable.SequenceStatus;
import io.rangelog.broker.dataplane.producerstate.transfer.PageCursor;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import io.rangelog.simulated.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AutomaticIdExpiryTest {
  private static final DataPlaneConfig CONFIG = DataPlaneConfig.createDefault();

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process = scheduler.createProcess("broker");
  private final EventLoop loop = process.createLoop("data");
  private final ProducerBudget budget = new ProducerBudget(CONFIG);
  private final ProducerState state = new ProducerState(CONFIG, budget, 1, loop, () -> {});

  @Test
  void storedRecordIsRecognizedOrRefusedByEveryCopyUnderArbitraryClocks() {
    budget.addProducer(/* idHash= */ 0, CONFIG.maxProducerCount() / 2);
    ProducerState copy = new ProducerState(CONFIG, budget, 1, loop, () -> {});
    PageCursor cursor = new PageCursor(0, 0, /* blocksOnly= */ false);
    Random random = new Random(1);
    List<ProducerSummary> stored = new ArrayList<>();
    for (int step = 1; step <= 2000; step++) {
      process.setWallClockOffsetNanos(TimeUnit.HOURS.toNanos(random.nextInt(-5, 5)));
      ProducerId id =
          step % 3 == 0
              ? stored.get(random.nextInt(stored.size())).producerId()
              : ProducerId.createAutomatic(random);
      stored.add(storeRecord(id, step, Duration.ofHours(random.nextInt(-5, 5))));
      sweepAfter(Duration.ofMinutes(random.nextInt(20)));
      if (step % 100 == 0) {
        do {
          copy.importPage(cursor.acceptPage(state.exportPage(cursor.createRequest())), null);
        } while (cursor.isScanInProgress());
        for (ProducerState holder : List.of(state, copy)) {
          assertThat(stored)
              .allMatch(retry -> isStored(holder, retry) || holder.getTable().isExpired(retry));
        }
      }
    }
    assertThat(state.getTable().getProducerCount()).isLessThan(100);
  }

  @Test
  void automaticIdIsKeptWhileThereIsRoom() {
    ProducerSummary record =
        storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ZERO);
    sweepAfter(Duration.ofDays(6));
    assertThat(isStored(state, record)).isTrue();

    sweepAfter(Duration.ofDays(2));
    assertThat(state.getTable().getProducerCount()).isZero();
    assertThat(state.getTable().isExpired(record)).isTrue();
  }

  @Test
  void namedIdsAndSendTimesInTheFutureAreNotRemovedEarly() {
    budget.addProducer(/* idHash= */ 0, CONFIG.maxProducerCount());
    storeRecord(ProducerId.fromName("outbox"), 0, Duration.ZERO);
    storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ofDays(365));

    sweepAfter(Duration.ofDays(1));

    assertThat(state.getTable().getProducerCount()).isEqualTo(2);
    assertThat(state.getTable().getSendTimeFloorSeconds()).isZero();
  }

  @Test
  void retriesOlderThanTheRetentionAreRefusedOnceTheirStateIsLost() {
    state.extendRetention(Duration.ofMinutes(1).toMillis());
    ProducerId id = ProducerId.createAutomatic(loop.getRandom());
    ProducerSummary expired = storeRecord(id, 0, Duration.ZERO);
    sweepAfter(Duration.ofMinutes(1));
    ProducerSummary retained = storeRecord(id, 1, Duration.ZERO);

    state.refuseExpiredRetries();

    assertThat(state.getTable().isExpired(expired)).isTrue();
    assertThat(state.getTable().isExpired(retained)).isFalse();
  }

  @Test
  void replayOfOldBlocksRestoresNoExpiredProducer() {
    budget.addProducer(/* idHash= */ 0, CONFIG.maxProducerCount() / 2);
    storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ZERO);

    ProducerSummary replayed =
        storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ofHours(-2));

    assertThat(state.getTable().getProducerCount()).isEqualTo(1);
    assertThat(state.getTable().isExpired(replayed)).isTrue();
  }

  @Test
  void importedFloorRemovesTheProducersBelowItAtOnce() {
    storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ZERO);
    storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ofMinutes(-10));

    state.getTable().raiseSendTimeFloor(state.getSendSeconds() - 120);
    sweepAfter(Duration.ZERO);

    assertThat(state.getTable().getProducerCount()).isEqualTo(1);
  }

  @Test
  void smallTablesThatTogetherReachTheLimitKeepAutomaticIdsForTwoMinutes() {
    budget.addProducer(/* idHash= */ 0, CONFIG.maxProducerCount());
    storeRecord(ProducerId.createAutomatic(loop.getRandom()), 0, Duration.ZERO);

    sweepAfter(Duration.ofSeconds(119));
    assertThat(state.getTable().getProducerCount()).isEqualTo(1);
    sweepAfter(Duration.ofSeconds(10));
    assertThat(state.getTable().getProducerCount()).isZero();
  }

  private ProducerSummary storeRecord(ProducerId id, long sequence, Duration clockError) {
    long seconds = clockError.plusNanos(loop.getWallClockNanos()).toSeconds();
    SpanSet sequences = new SpanSet();
    sequences.add(sequence);
    ProducerSummary summary =
        new ProducerSummary(id, sequence, sequences, new SendTimes(seconds, seconds));
    state.addSummary(summary, /* position= */ 0);
    sweepAfter(Duration.ZERO);
    return summary;
  }

  private void sweepAfter(Duration delay) {
    scheduler.runFor(delay.toNanos());
    state.removeIdleProducers();
  }

  private static boolean isStored(ProducerState holder, ProducerSummary record) {
    return holder.getTable().getStatus(record.producerId(), record.lowestUnresolvedSequence())
        == SequenceStatus.STORED;
  }
}
