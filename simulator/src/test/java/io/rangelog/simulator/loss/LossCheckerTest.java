package io.rangelog.simulator.loss;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.broker.proto.StoredStream;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.SentRecord.Outcome;
import io.rangelog.simulator.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test starts with one record, acknowledged at time 10 at position 100 of stream 1. */
class LossCheckerTest {
  private static final HistoryTopic TOPIC = new HistoryTopic("topic", /* retentionNanos= */ 1_000);
  private static final String OPEN_BUG_PATH = "journal/bugs/discarded-records-return.md";

  private final History history = new History();
  private long nowNanos = 10;
  private Map<Long, Long> closedEnds = Map.of();
  private final DiskLedger ledger = new DiskLedger(history, () -> nowNanos);
  private final List<Incident> incidents = new ArrayList<>();
  private final ReadLog finalRead = new ReadLog(TOPIC, "final", /* atLeastOnce= */ false);
  private final ReadLog runningRead = new ReadLog(TOPIC, "running", /* atLeastOnce= */ false);
  private final SentRecord record = history.createRecord(TOPIC, "producer", "key", 4);

  LossCheckerTest() {
    ledger.addAppearance(record, 1, 100);
    addSend(Outcome.APPENDED);
  }

  @Test
  void acceptsADestroyedRecordInsideAReportedLoss() {
    addLoss(/* survivingPosition= */ 99).markAccepted();
    reportLoss(99, 100, finalRead, runningRead);
    assertThat(checkRecords()).isOne();
  }

  @Test
  void detectsALossWithoutAnAcceptance() {
    addLoss(/* survivingPosition= */ 99);
    reportLoss(99, 100, finalRead, runningRead);
    assertViolation("no operator accepted");
  }

  @Test
  void detectsReportsThatDoNotCoverTheRecord() {
    addLoss(/* survivingPosition= */ 99).markAccepted();
    reportLoss(0, 99, finalRead, runningRead);
    reportLoss(100, 200, finalRead, runningRead);
    assertViolation("no DATA_LOST covered it");
  }

  @Test
  void detectsARunningReadThatWasNotTold() {
    addLoss(/* survivingPosition= */ 99).markAccepted();
    reportLoss(99, 100, finalRead);
    assertViolation("no DATA_LOST covered it for [running");
  }

  @Test
  void detectsAReadThatHasReceivedTheDestroyedRecordAndWasNotTold() {
    runningRead.addDelivery(new ReadLog.Delivery(record, 100));
    addLoss(/* survivingPosition= */ 99).markAccepted();
    reportLoss(99, 100, finalRead);
    assertViolation("no DATA_LOST covered it for [running");
  }

  @Test
  void detectsAReportedLossOfARecordThatADiskHolds() {
    addLoss(/* survivingPosition= */ 100).markAccepted();
    reportLoss(99, 100, finalRead, runningRead);
    assertViolation("left it on a disk");
  }

  @Test
  void detectsADuplicateOfALostRecordAfterTheRecovery() {
    addLoss(/* survivingPosition= */ 99).markAccepted();
    reportLoss(99, 100, finalRead, runningRead);
    nowNanos = 30;
    addSend(Outcome.DUPLICATE);
    assertViolation("acknowledged by Send[startNanos=30");
  }

  @Test
  void acceptsADroppedRecordFromAfterTheBackupOnlyInsideAReportedLoss() {
    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ true, Map.of()));
    assertViolation("no DATA_LOST covered it after a restore");

    reportLoss(99, 100, finalRead, runningRead);
    assertThat(checkRecords()).isOne();
  }

  @Test
  void detectsADroppedRecordFromBeforeTheBackup() {
    incidents.add(new Incident.ClusterRestore(11, 20, /* graceful= */ true, Map.of()));
    assertViolation("no restore dropped it");
  }

  @Test
  void detectsAReportThatOmitsADroppedRecordWhichTheReadHasReceived() {
    runningRead.addDelivery(new ReadLog.Delivery(record, 100));
    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ true, Map.of()));
    reportLoss(99, 200, finalRead);
    reportLoss(100, 200, runningRead);
    assertViolation("after a restore for [running");
  }

  @Test
  void acceptsADivergedCursorOnlyAfterAnIncidentThatCanEraseAHistoryId() {
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    runningRead.addFinalError(new RangelogException(ErrorCode.CURSOR_DIVERGED, "unknown ID"));
    addLoss(/* survivingPosition= */ 100);
    incidents.add(new Incident.ClusterRestore(30, 40, /* graceful= */ true, Map.of()));
    incidents.add(new Incident.ClusterRestore(50, 60, /* graceful= */ true, Map.of()));
    assertViolation("no history ID was erased");

    incidents.add(new Incident.ClusterRestore(50, 70, /* graceful= */ true, Map.of()));
    assertThat(checkRecords()).isZero();
  }

  @Test
  void reportCoversNoLaterRecordAboveItsEndInARunWithClockSteps() {
    List.of(finalRead, runningRead).forEach(read -> read.allowReusedPositions(() -> nowNanos));
    addLoss(/* survivingPosition= */ 99).markAccepted();
    nowNanos = 5;
    reportLoss(0, 50, finalRead, runningRead);
    assertViolation("no DATA_LOST covered it");

    nowNanos = 30;
    reportLoss(50, 60, finalRead, runningRead);
    assertThat(checkRecords()).isOne();
  }

  @Test
  void detectsASkippedRecord() {
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    assertViolation("skipped the surviving");
  }

  @Test
  void attributesASkipToTheOpenBugOnlyWithALaterReport() {
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    closedEnds = Map.of(1L, 99L);
    addLoss(/* survivingPosition= */ 100).markAccepted();
    assertUnexplainedSkip();

    reportLoss(99, 200, runningRead);
    assertUnexplainedSkip();

    reportLoss(150, 200, runningRead);
    assertViolation(OPEN_BUG_PATH);
  }

  @Test
  void detectsASkipAboveAClosureThatADiskStillStores() {
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    closedEnds = Map.of(1L, 99L);
    Incident.DiskLoss loss = addLoss(/* survivingPosition= */ 100);
    loss.markAccepted();
    loss.addSurvivingEnds(closedEnds);
    reportLoss(150, 200, runningRead);
    assertUnexplainedSkip();
  }

  @Test
  void detectsASkipAfterARestoreOfKilledBrokers() {
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ false, Map.of(1L, 99L)));
    assertViolation(OPEN_BUG_PATH);
  }

  @Test
  void acceptsADeliveredRetryOnlyAboveAnErasedClosureOfKilledBrokers() {
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    ledger.addAppearance(record, 2, 200);
    runningRead.addDelivery(new ReadLog.Delivery(record, 200));
    reportLoss(100, 200, finalRead, runningRead);
    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ true, Map.of(1L, 99L)));
    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ false, Map.of(1L, 100L)));
    assertUnexplainedSkip();

    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ false, Map.of(1L, 99L)));
    assertThat(checkRecords()).isOne();
  }

  @Test
  void acceptsARetryAtThePositionOfItsDiscardedAppearance() {
    ledger.addAppearance(record, 2, 100);
    finalRead.addDelivery(new ReadLog.Delivery(record, 100));
    runningRead.addDelivery(new ReadLog.Delivery(record, 100));
    assertThat(checkRecords()).isZero();
  }

  @Test
  void attributesADeliveryToTheRetryAtThePositionOfADiscardedAppearance() {
    SentRecord retried = history.createRecord(TOPIC, "producer", "other key", 4);
    ledger.addAppearance(retried, 1, 101);
    int sendIndex = retried.startSend(nowNanos++);
    ledger.addAppearance(retried, 2, 101);
    retried.finishSend(sendIndex, nowNanos, Outcome.APPENDED);
    runningRead.addDelivery(new ReadLog.Delivery(retried, 101));
    Incident.DiskLoss loss = addLoss(/* survivingPosition= */ 101);
    loss.markAccepted();
    reportLoss(100, 101, finalRead, runningRead);
    assertThat(checkRecord(retried)).isOne();

    loss.addSurvivingCopies(Map.of(2L, 101L));
    assertThatThrownBy(() -> checkRecord(retried)).hasMessageContaining("left it on a disk");
  }

  @Test
  void checksADeliveredAppearanceWhosePositionWasAssignedAgainAfterALoss() {
    runningRead.addDelivery(new ReadLog.Delivery(record, 100));
    addLoss(/* survivingPosition= */ 100).markAccepted();
    nowNanos = 30;
    ledger.addAppearance(record, 2, 100);
    reportLoss(99, 100, finalRead, runningRead);
    assertViolation("of stream 1, appended at 10 ns], delivered");
  }

  @Test
  void detectsAReportedLossOfARecordThatTheArchiveHeld() {
    Incident.DiskLoss loss = addLoss(/* survivingPosition= */ 99);
    loss.markAccepted();
    loss.setArchivedEnds(Map.of(1L, 100L));
    reportLoss(99, 100, finalRead, runningRead);
    assertViolation("lacks a record");
  }

  @Test
  void detectsADuplicateOfALostRecordBeforeASecondLoss() {
    addLoss(/* survivingPosition= */ 99).markAccepted();
    nowNanos = 30;
    addSend(Outcome.DUPLICATE);
    addSecondLoss();
    reportLoss(99, 100, finalRead, runningRead);
    assertViolation("an earlier incident had removed it");
  }

  @Test
  void detectsADuplicateOfADroppedRecordThatExpires() {
    incidents.add(new Incident.ClusterRestore(9, 20, /* graceful= */ true, Map.of()));
    reportLoss(99, 100, finalRead, runningRead);
    nowNanos = 30;
    addSend(Outcome.DUPLICATE);
    nowNanos = 2 * TOPIC.retentionNanos();
    assertViolation("an earlier incident had removed it");
  }

  @Test
  void acceptsASecondLossOnlyAsTheCauseOfARecordThatWasNotGivenUpBefore() {
    addLoss(/* survivingPosition= */ 100).markAccepted();
    addSecondLoss();
    reportLoss(99, 100, finalRead, runningRead);
    assertThat(checkRecords()).isOne();

    giveUpRecord(/* nanos= */ 30);
    assertViolation("left it on a disk");
  }

  @Test
  void acceptsAnExpiryOnlyOfARecordThatWasNotGivenUpBefore() {
    addLoss(/* survivingPosition= */ 100).markAccepted();
    reportLoss(99, 100, finalRead, runningRead);
    nowNanos = 2 * TOPIC.retentionNanos();
    assertThat(checkRecords()).isOne();

    giveUpRecord(/* nanos= */ 30);
    nowNanos = 2 * TOPIC.retentionNanos();
    assertViolation("left it on a disk");
  }

  @Test
  void detectsARecordThatIsStoredTwice() {
    ledger.addAppearance(record, 2, 200);
    for (ReadLog read : List.of(finalRead, runningRead)) {
      read.addDelivery(new ReadLog.Delivery(record, 100));
      read.addDelivery(new ReadLog.Delivery(record, 200));
    }
    assertViolation("stored twice");
  }

  @Test
  void detectsRepeatedAndForeignDeliveries() {
    runningRead.addDelivery(new ReadLog.Delivery(record, 100));
    SentRecord foreign = history.createRecord(new HistoryTopic("other", 1), "producer", "key", 4);

    assertThatThrownBy(() -> runningRead.addDelivery(new ReadLog.Delivery(record, 100)))
        .hasMessageContaining("again");
    assertThatThrownBy(() -> runningRead.addDelivery(new ReadLog.Delivery(record, 99)))
        .hasMessageContaining("after position 100");
    assertThatThrownBy(() -> runningRead.addDelivery(new ReadLog.Delivery(foreign, 200)))
        .hasMessageContaining("of another topic");
  }

  private void assertUnexplainedSkip() {
    assertThatThrownBy(this::checkRecords)
        .hasMessageContaining("skipped the surviving")
        .hasMessageNotContaining(OPEN_BUG_PATH);
  }

  private void addSend(Outcome outcome) {
    record.finishSend(record.startSend(nowNanos), nowNanos, outcome);
  }

  private Incident.DiskLoss addLoss(long survivingPosition) {
    Incident.DiskLoss loss = new Incident.DiskLoss(20, closedEnds);
    loss.addSurvivingCopies(Map.of(1L, survivingPosition));
    incidents.add(loss);
    return loss;
  }

  /** Adds an accepted loss at time 40, which leaves no copy. */
  private void addSecondLoss() {
    Incident.DiskLoss loss = new Incident.DiskLoss(40, Map.of());
    loss.markAccepted();
    incidents.add(loss);
  }

  private void giveUpRecord(long nanos) {
    nowNanos = nanos;
    StoredStream.Builder metadata = StoredStream.newBuilder();
    metadata.getStreamBuilder().setTopicId(7);
    metadata
        .getClosureBuilder()
        .addRunsBuilder()
        .setInterval(HashInterval.ALL.toProto())
        .setStartPosition(99)
        .setEndPosition(100)
        .setLost(true);
    ledger.recordMetadata(0, 1, metadata.build().toByteArray());
  }

  private static void reportLoss(long startPosition, long endPosition, ReadLog... reads) {
    for (ReadLog read : reads) {
      read.addLossReport(createPositions(startPosition), createPositions(endPosition));
    }
  }

  private static IntervalMap<Long> createPositions(long position) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, position);
    return positions;
  }

  private int checkRecords() {
    return checkRecord(record);
  }

  private int checkRecord(SentRecord checked) {
    return new LossChecker(ledger, incidents, finalRead, List.of(runningRead), nowNanos)
        .checkRecords(List.of(checked));
  }

  private void assertViolation(String expectedText) {
    assertThatThrownBy(this::checkRecords)
        .isInstanceOf(Violation.class)
        .hasMessageContaining(expectedText);
  }
}
