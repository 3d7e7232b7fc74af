package io.rangelog.simulator.checker;

import static io.rangelog.simulator.checker.Violations.assertViolation;

import io.rangelog.simulator.history.History;
import io.rangelog.simulator.history.HistoryTopic;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.Read;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.SentRecord.Outcome;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Each test adds one wrong answer to a correct history. */
class PromiseCheckerTest {
  private static final long RETENTION_NANOS = 1_000;
  private static final HistoryTopic TOPIC = new HistoryTopic("topic", RETENTION_NANOS);

  private final History history = new History();
  private final SentRecord first = sendRecord("a", 10, 11, Outcome.APPENDED);
  private final SentRecord second = sendRecord("b", 20, 21, Outcome.APPENDED);
  private final SentRecord third = sendRecord("b", 30, 31, Outcome.APPENDED);

  private SentRecord sendRecord(String producer, long startNanos, long endNanos, Outcome outcome) {
    SentRecord record = history.createRecord(TOPIC, producer, "key", 4);
    record.finishSend(record.startSend(startNanos), endNanos, outcome);
    return record;
  }

  /** Reads {@code records} at time 100. A record's position is the time of its first send. */
  private Read readRecords(Read.Start start, long startedNanos, SentRecord... records) {
    Read read = history.createRead(TOPIC, "read", start, startedNanos);
    read.markResolved(startedNanos + 1);
    SentRecord previous = null;
    for (SentRecord record : records) {
      read.addStep(new Read.Step(record, record.getFirstSendNanos(), previous, 100));
      previous = record;
    }
    return read;
  }

  /** Adds the final read, which finds {@code records} at ascending positions. */
  private void addFinalRead(SentRecord... records) {
    Read read = history.createRead(TOPIC, "final", new Read.Earliest(), 100);
    for (int index = 0; index < records.length; index++) {
      SentRecord previous = index == 0 ? null : records[index - 1];
      read.addStep(new Read.Step(records[index], 10L * (index + 1), previous, 100));
    }
    read.addEnd(new Read.End(100, 100, Map.of("key", records[records.length - 1])));
  }

  private void checkHistory() {
    Checkers.checkHistory(history, 100);
  }

  private void assertViolationAfterFinalRead(Property expected) {
    addFinalRead(first, second, third);
    assertViolation(expected, this::checkHistory);
  }

  @Test
  void acceptsACorrectHistory() {
    sendRecord("c", 40, 50, Outcome.UNKNOWN);
    readRecords(new Read.Latest(), 15, second, third);
    readRecords(new Read.AtTime(30), 0, third);
    addFinalRead(first, second, third);
    checkHistory();
  }

  @Test
  void detectsALostRecord() {
    addFinalRead(first, third);
    assertViolation(Property.P1, this::checkHistory);
  }

  @Test
  void acceptsALossToRetention() {
    addFinalRead(second, third);
    Checkers.checkHistory(history, first.getFirstSendNanos() + RETENTION_NANOS);
  }

  @Test
  void detectsAReadAgainstAcknowledgedOrder() {
    addFinalRead(second, first, third);
    assertViolation(Property.P2, this::checkHistory);
  }

  @Test
  void detectsAReadAgainstPipelinedOrder() {
    SentRecord earlier = sendRecord("c", 40, 50, Outcome.APPENDED);
    SentRecord later = sendRecord("c", 41, 50, Outcome.APPENDED);
    addFinalRead(first, second, third, later, earlier);
    assertViolation(Property.P2, this::checkHistory);
  }

  @Test
  void detectsAGap() {
    readRecords(new Read.Earliest(), 0, first, third);
    assertViolationAfterFinalRead(Property.P3);
  }

  @Test
  void detectsARepeat() {
    readRecords(new Read.Earliest(), 0, first, second, second);
    assertViolationAfterFinalRead(Property.P3);
  }

  @Test
  void detectsASkippedBacklog() {
    readRecords(new Read.Earliest(), 0, second, third);
    assertViolationAfterFinalRead(Property.P3);
  }

  @Test
  void detectsAStaleLatest() {
    readRecords(new Read.Latest(), 25, second, third);
    assertViolationAfterFinalRead(Property.P3);
  }

  @Test
  void detectsAWrongSeekByTime() {
    readRecords(new Read.AtTime(20), 0, third);
    assertViolationAfterFinalRead(Property.P3);
  }

  @Test
  void detectsAnEarlyExpiry() {
    readRecords(new Read.Earliest(), 0, first).markExpired(100);
    assertViolationAfterFinalRead(Property.P3);
  }

  @Test
  void detectsADuplicate() {
    addFinalRead(first, second, third, third);
    assertViolation(Property.P4, this::checkHistory);
  }

  @Test
  void detectsASecondAppend() {
    third.finishSend(third.startSend(40), 41, Outcome.APPENDED);
    assertViolationAfterFinalRead(Property.P4);
  }

  @Test
  void detectsAnEarlyEnd() {
    readRecords(new Read.Earliest(), 0, first).addEnd(new Read.End(25, 26, Map.of("key", first)));
    assertViolationAfterFinalRead(Property.P5);
  }

  @Test
  void detectsAStoredRecordThatWasReportedAsNotStored() {
    addFinalRead(first, second, third, sendRecord("c", 40, 41, Outcome.NOT_STORED));
    assertViolation(Property.P5, this::checkHistory);
  }

  @Test
  void detectsAStaleOutcomeForANewRecord() {
    sendRecord("c", 40, 41, Outcome.STALE_SEQUENCE);
    assertViolationAfterFinalRead(Property.P5);
  }
}
