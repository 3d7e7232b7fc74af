package io.rangelog.broker.dataplane.producerstate.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import io.rangelog.broker.dataplane.producerstate.transfer.PageCursor;
import io.rangelog.protocol.ProducerId;
import io.rangelog.protocol.ProducerSummary;
import io.rangelog.protocol.SendTimes;
import io.rangelog.protocol.SpanSet;
import io.rangelog.runtime.EventLoop;
import io.rangelog.simulated.Scheduler;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The send clock of a broker at its ID limit differs from that of its clients or leaders. */
class SendClockJumpTest {
  private static final DataPlaneConfig CONFIG = DataPlaneConfig.createDefault();
  private static final long JUMP_SECONDS = Duration.ofDays(1).toSeconds();

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("broker").createLoop("data");
  private final ProducerBudget budget = new ProducerBudget(CONFIG);
  private ProducerState state = new ProducerState(CONFIG, budget, 1, loop, () -> {});

  @BeforeEach
  void reachIdLimit() {
    budget.addProducer(/* idHash= */ 0, CONFIG.maxProducerCount());
    sweepFor(300);
  }

  @Test
  void idIsKeptForTwoMinutesAfterAClientHasAdvancedTheClock() {
    ProducerSummary record = storeRecord(state.getSendSeconds(), Duration.ZERO);

    state.synchronizeSendClock(state.getSendSeconds() + JUMP_SECONDS);

    assertExpiresAfterTwoMinutes(record);
  }

  @Test
  void idIsKeptForTwoMinutesAfterANewBlockHasAdvancedTheClock() {
    ProducerSummary record = storeRecord(state.getSendSeconds(), Duration.ZERO);

    storeRecord(state.getSendSeconds() + JUMP_SECONDS, Duration.ZERO);
    storeRecord(/* sendSeconds= */ 1, Duration.ofHours(1));

    assertExpiresAfterTwoMinutes(record);
  }

  @Test
  void idIsKeptForTwoMinutesByACopyFromAfterTheJump() {
    ProducerSummary record = storeRecord(state.getSendSeconds(), Duration.ZERO);
    state.synchronizeSendClock(state.getSendSeconds() + JUMP_SECONDS);

    ProducerState original = state;
    state = new ProducerState(CONFIG, budget, 1, loop, () -> {});
    importState(original);

    assertExpiresAfterTwoMinutes(record);
  }

  @Test
  void idIsKeptForTwoMinutesByAFollowerWhoseClockIsAhead() {
    assertExpiresAfterTwoMinutes(storeRecord(state.getSendSeconds() - 200, Duration.ZERO));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/send-clock-jump-expires-new-ids.md",
      withExceptions = AssertionError.class)
  void newRecordIsNotBelowTheImportedFloorOfABrokerWhoseClockIsAhead() {
    ProducerState behind = new ProducerState(CONFIG, budget, 1, loop, () -> {});
    storeRecord(state.getSendSeconds(), Duration.ZERO);
    sweepFor(135);
    ProducerState ahead = state;
    state = behind;
    ProducerSummary record = storeRecord(state.getSendSeconds(), Duration.ZERO);

    importState(ahead);

    assertThat(state.getTable().isExpired(record)).isFalse();
  }

  @Test
  void repeatedJumpsDoNotPreventTheRemoval() {
    ProducerSummary record = storeRecord(state.getSendSeconds(), Duration.ZERO);

    for (int index = 0; index < 14; index++) {
      state.synchronizeSendClock(state.getSendSeconds() + JUMP_SECONDS);
      sweepFor(10);
    }

    assertThat(state.getTable().isExpired(record)).isTrue();
  }

  @Test
  void replayOfOldBlocksDoesNotPostponeTheRemoval() {
    ProducerSummary first = storeRecord(state.getSendSeconds() + JUMP_SECONDS, Duration.ofDays(1));
    storeRecord(state.getSendSeconds() + JUMP_SECONDS, Duration.ZERO);

    sweepFor(1);

    assertThat(state.getTable().isExpired(first)).isTrue();
    assertThat(state.getTable().getProducerCount()).isEqualTo(1);
  }

  private void importState(ProducerState source) {
    PageCursor cursor = new PageCursor(0, 0, /* blocksOnly= */ false);
    state.importPage(cursor.acceptPage(source.exportPage(cursor.createRequest())), null);
  }

  private void assertExpiresAfterTwoMinutes(ProducerSummary record) {
    sweepFor(119);
    assertThat(state.getTable().isExpired(record)).isFalse();
    assertThat(state.getTable().containsProducer(record.producerId())).isTrue();

    sweepFor(15);
    assertThat(state.getTable().isExpired(record)).isTrue();
    assertThat(state.getTable().getProducerCount()).isZero();
  }

  private ProducerSummary storeRecord(long sendSeconds, Duration blockAge) {
    SpanSet sequences = new SpanSet();
    sequences.add(0);
    ProducerSummary summary =
        new ProducerSummary(
            ProducerId.createAutomatic(loop.getRandom()),
            0,
            sequences,
            new SendTimes(sendSeconds, sendSeconds));
    state.addSummary(summary, loop.getWallClockNanos() - blockAge.toNanos());
    return summary;
  }

  private void sweepFor(int seconds) {
    for (int index = 0; index < seconds; index++) {
      scheduler.runFor(Duration.ofSeconds(1).toNanos());
      state.removeIdleProducers();
    }
  }
}
