package io.rangelog.simulator.loss;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rangelog.client.Cursor;
import io.rangelog.client.ErrorCode;
import io.rangelog.client.RangelogException;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.cursor.CursorCodec;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.cursor.TopicCursor;
import io.rangelog.protocol.cursor.TopicHistory;
import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test starts with one record, acknowledged at time 10 at position 100 of stream 1. */
class RefusalCheckerTest {
  private static final HistoryTopic TOPIC = new HistoryTopic("topic", /* retentionNanos= */ 50);
  private static final TopicHistory FINAL_HISTORY =
      TopicHistory.INITIAL.addCut(7, IntervalSet.ALL, 0);

  private final History history = new History();
  private long nowNanos = 10;
  private final DiskLedger ledger = new DiskLedger(history, () -> nowNanos);
  private final List<Incident> incidents = new ArrayList<>();
  private final ReadLog read = new ReadLog(TOPIC, "reader", /* atLeastOnce= */ false);
  private final SentRecord record = history.createRecord(TOPIC, "producer", "key", 4);
  private final RefusalChecker checker =
      new RefusalChecker(ledger, incidents, TOPIC, FINAL_HISTORY, List.of(record));

  RefusalCheckerTest() {
    ledger.addAppearance(record, 1, 100);
    addSend(10, SentRecord.Outcome.APPENDED);
  }

  @Test
  void acceptsADivergedCursorOnlyIfTheTopicLacksItsHistoryId() {
    refuseCursor(ErrorCode.CURSOR_DIVERGED, 9, 100);
    checker.checkRead(read);

    refuseCursor(ErrorCode.CURSOR_DIVERGED, 7, 100);
    assertThatThrownBy(() -> checker.checkRead(read)).hasMessageContaining("that the topic has");
  }

  @Test
  void acceptsAnExpiredCursorOnlyBelowAnExpiredRecord() {
    nowNanos = 70;
    ledger.addAppearance(record, 1, 200);
    read.addDelivery(new ReadLog.Delivery(record, 200));
    refuseCursor(ErrorCode.CURSOR_EXPIRED, 7, 99);
    checker.checkRead(read);

    refuseCursor(ErrorCode.CURSOR_EXPIRED, 7, 201);
    assertThatThrownBy(() -> checker.checkRead(read)).hasMessageContaining("had passed all");
  }

  @ParameterizedTest
  @CsvSource({"20,59", "80,70"})
  void detectsAStaleSequenceBeforeAnExpiryOrALoss(long lossNanos, long sendNanos) {
    incidents.add(new Incident.DiskLoss(lossNanos, Map.of()));
    addSend(90, SentRecord.Outcome.STALE_SEQUENCE);
    checker.checkSends(/* usesClockSteps= */ false);

    addSend(sendNanos, SentRecord.Outcome.STALE_SEQUENCE);
    assertThatThrownBy(() -> checker.checkSends(/* usesClockSteps= */ false))
        .hasMessageContaining("without an earlier");
  }

  @Test
  void acceptsASecondCopyOnlyOfARemovedRecord() {
    addSend(90, SentRecord.Outcome.APPENDED);
    assertThatThrownBy(() -> checker.checkSends(/* usesClockSteps= */ false))
        .hasMessageContaining("stored again");

    incidents.add(new Incident.DiskLoss(20, Map.of()));
    checker.checkSends(/* usesClockSteps= */ false);
  }

  @Test
  void detectsASecondCopyOfAnUnexpiredRecordThatTheArchiveHeld() {
    addSend(90, SentRecord.Outcome.APPENDED);
    Incident.DiskLoss loss = new Incident.DiskLoss(20, Map.of());
    loss.setArchivedEnds(Map.of(1L, 100L));
    incidents.add(loss);
    incidents.add(new Incident.DiskLoss(100, Map.of()));

    assertThatThrownBy(() -> checker.checkSends(/* usesClockSteps= */ false))
        .hasMessageContaining("stored again");
  }

  private void addSend(long sendNanos, SentRecord.Outcome outcome) {
    record.finishSend(record.startSend(sendNanos), sendNanos, outcome);
  }

  private void refuseCursor(ErrorCode code, long historyId, long position) {
    IntervalMap<Long> positions = new IntervalMap<>();
    positions.put(HashInterval.ALL, position);
    Timeline timeline = Timeline.INITIAL.withHistory(new TopicHistory(historyId, List.of()));
    read.setRefusedCursor(
        Cursor.parse(CursorCodec.encode(new TopicCursor(1, 1, positions, timeline))), nowNanos);
    read.addFinalError(new RangelogException(code, "refused"));
  }
}
