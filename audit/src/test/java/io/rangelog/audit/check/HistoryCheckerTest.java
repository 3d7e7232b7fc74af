package io.rangelog.audit.check;

import static io.rangelog.audit.history.HistoryEvent.Outcome.APPENDED;
import static io.rangelog.audit.history.HistoryEvent.Outcome.DUPLICATE;
import static io.rangelog.audit.history.HistoryEvent.Outcome.NOT_STORED;
import static io.rangelog.audit.history.HistoryEvent.Outcome.UNKNOWN;
import static io.rangelog.audit.history.HistoryEvent.Start.AFTER_CURSOR;
import static io.rangelog.audit.history.HistoryEvent.Start.AT_TIME;
import static io.rangelog.audit.history.HistoryEvent.Start.EARLIEST;
import static io.rangelog.audit.history.HistoryEvent.Start.LATEST;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rangelog.audit.check.AuditViolations.Kind;
import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each test changes a valid history. Its records have key 0: 0 and 1 are pipelined and acknowledged
 * at 20 ms, 2 runs from 30 to 40 ms, 3 has an unknown outcome, and 4 is refused.
 */
final class HistoryCheckerTest {
  private static final long MILLIS = 1_000_000;
  private static final HistoryEvent END = new HistoryEvent.EndReached(0);

  @TempDir Path directory;
  private final List<HistoryEvent> sends = new ArrayList<>();
  private final List<HistoryEvent> reads = new ArrayList<>();
  private final Map<String, List<HistoryEvent>> otherFiles = new TreeMap<>();
  private final ByteArrayOutputStream report = new ByteArrayOutputStream();
  private List<HistoryEvent> storedRecords = createPolls(0, 1, 2);
  private String faults = "";

  @BeforeEach
  void addValidSends() {
    sends.add(new HistoryEvent.SenderStarted(false, false));
    addSend(0, 10, 20, APPENDED, "");
    addSend(1, 11, 20, APPENDED, "");
    addSend(2, 30, 40, APPENDED, "");
    sends.add(new HistoryEvent.SenderStarted(true, true));
    addSend(3, 50, 60, UNKNOWN, "TIMEOUT: test");
    addSend(4, 50, 60, NOT_STORED, "TIMEOUT: test");
  }

  @Test
  void acceptsValidHistory() throws IOException {
    addSend(2, 70, 80, DUPLICATE, "");
    addConsumer(EARLIEST, 0, 0, false, 0);
    reads.add(new HistoryEvent.CursorSaved(7, ""));
    reads.addAll(createPolls(1));
    addSplit('2');
    addConsumer(AFTER_CURSOR, 9, 45, false, 1);
    reads.add(new HistoryEvent.CursorSaved(10, ""));
    reads.add(new HistoryEvent.CursorsMerged(11, 8, 10));
    addConsumer(AFTER_CURSOR, 11, 45, true, 2);
    addConsumer(LATEST, 0, 15, false, 1);
    addConsumer(LATEST, 0, 25, false, 2);
    addConsumer(AT_TIME, 101, 25, true, 1);
    assertViolations();
  }

  @Test
  void acceptsStoredRecordWithUnknownOutcome() throws IOException {
    storedRecords = createPolls(0, 1, 2, 3);
    assertViolations();
  }

  @Test
  void detectsLostRecord() throws IOException {
    storedRecords = createPolls(0, 2);
    assertViolations(Kind.LOST);
  }

  @Test
  void detectsLostRecordReportedAsDuplicate() throws IOException {
    addSend(3, 70, 80, DUPLICATE, "");
    assertViolations(Kind.LOST);
  }

  @Test
  void detectsTimedOutRecordStoredTwice() throws IOException {
    storedRecords = createPolls(0, 1, 2, 3, 3);
    assertViolations(Kind.DUPLICATED, Kind.REPEAT);
  }

  @Test
  void detectsRepeatReportedAsAppended() throws IOException {
    addSend(2, 70, 80, APPENDED, "");
    assertViolations(Kind.APPENDED_TWICE);
  }

  @Test
  void detectsRepeatRefusedAsStale() throws IOException {
    addSend(2, 70, 80, UNKNOWN, "STALE_SEQUENCE: test");
    assertViolations(Kind.STALE_SEQUENCE);
  }

  @Test
  void detectsStoredRecordThatWasRefused() throws IOException {
    storedRecords = createPolls(0, 1, 2, 4);
    assertViolations(Kind.STORED_AFTER_REFUSAL);
  }

  @Test
  void detectsChangedValue() throws IOException {
    storedRecords.add(new HistoryEvent.RecordPolled(0, 0, 3, 0, -1, 103));
    assertViolations(Kind.NEVER_SENT);
  }

  @Test
  void detectsRecordBeforeEarlierAcknowledgedRecord() throws IOException {
    storedRecords = createPolls(0, 1);
    storedRecords.add(createPoll(3, 102));
    storedRecords.add(createPoll(2, 103));
    assertViolations(Kind.ACKNOWLEDGED_ORDER);
  }

  @Test
  void detectsReorderedPipeline() throws IOException {
    storedRecords = List.of(createPoll(1, 100), createPoll(0, 101), createPoll(2, 102));
    assertViolations(Kind.SEND_ORDER);
  }

  @Test
  void detectsRepeatedAppendTime() throws IOException {
    storedRecords.set(2, createPoll(2, 101));
    assertViolations(Kind.APPEND_TIME_ORDER);
  }

  @Test
  void detectsPolledRecordMissingFromReadBack() throws IOException {
    addConsumer(EARLIEST, 0, 70, true, 0, 1, 2, 3);
    assertViolations(Kind.READERS_DISAGREE);
  }

  @Test
  void detectsGapAfterMidBatchCursor() throws IOException {
    addConsumer(EARLIEST, 0, 0, false, 0);
    reads.add(new HistoryEvent.CursorSaved(7, ""));
    reads.addAll(createPolls(1));
    addConsumer(AFTER_CURSOR, 7, 45, true, 2);
    assertViolations(Kind.GAP);
  }

  @Test
  void detectsRepeatAfterMergedCursor() throws IOException {
    addConsumer(EARLIEST, 0, 0, false, 0);
    reads.add(new HistoryEvent.CursorSaved(7, ""));
    addSplit('2');
    reads.add(new HistoryEvent.CursorsMerged(10, 8, 9));
    addConsumer(AFTER_CURSOR, 10, 45, true, 0, 1, 2);
    assertViolations(Kind.REPEAT);
  }

  @Test
  void detectsRecordOutsideSlice() throws IOException {
    reads.add(new HistoryEvent.CursorSaved(7, ""));
    addSplit('2');
    addConsumer(AFTER_CURSOR, 8, 45, true, 0);
    assertViolations(Kind.WRONG_SLICE);
  }

  @Test
  void detectsOverlappingSlices() throws IOException {
    reads.add(new HistoryEvent.CursorSaved(7, ""));
    addSplit('3');
    assertViolations(Kind.WRONG_SLICE);
  }

  @Test
  void detectsLatestBeforeAcknowledgedRecord() throws IOException {
    addConsumer(LATEST, 0, 25, false, 1, 2);
    assertViolations(Kind.REPEAT);
  }

  @Test
  void detectsLatestAfterLaterRecord() throws IOException {
    addConsumer(LATEST, 0, 5, false, 1, 2);
    assertViolations(Kind.GAP);
  }

  @Test
  void detectsStartAfterRequestedTime() throws IOException {
    addConsumer(AT_TIME, 101, 45, false, 2);
    assertViolations(Kind.GAP);
  }

  @Test
  void detectsEndBeforeAcknowledgedRecord() throws IOException {
    addConsumer(EARLIEST, 0, 45, true, 0, 1);
    assertViolations(Kind.END_TOO_EARLY);
  }

  @Test
  void detectsEndAfterLaterRecord() throws IOException {
    addConsumer(EARLIEST, 0, 25, true, 0, 1, 2);
    assertViolations(Kind.END_TOO_LATE);
  }

  @Test
  void detectsReaderWithoutEnd() throws IOException {
    addConsumer(EARLIEST, 0, 45, false, 0);
    writeHistory();
    assertThat(HistoryChecker.checkHistory(directory, new PrintStream(report, true, UTF_8)))
        .containsOnlyKeys(Kind.INCOMPLETE);
  }

  @Test
  void detectsTimeoutWithQuorum() throws IOException {
    faults = "100 outage no-quorum\n200 healed\n";
    sends.add(new HistoryEvent.SenderStarted(false, false));
    addSend(5, 210, 300, UNKNOWN, "TIMEOUT: test");
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void acceptsTimeoutWithoutQuorum() throws IOException {
    faults = "100 outage no-quorum\n200 healed\n";
    reads.add(new HistoryEvent.CallFailed(300 * MILLIS, 90 * MILLIS, "TIMEOUT: test"));
    assertViolations();
  }

  @Test
  void acceptsRefusedSendWithFullDisks() throws IOException {
    faults = "100 fill full-disks\n200 freed\n";
    sends.add(new HistoryEvent.SenderStarted(false, false));
    addSend(5, 190, 210, NOT_STORED, "RESOURCE_EXHAUSTED: test");
    assertViolations();
  }

  @Test
  void detectsRefusedSendAfterSpaceHasReturned() throws IOException {
    faults = "100 fill full-disks\n200 freed no-quorum\n";
    sends.add(new HistoryEvent.SenderStarted(false, false));
    addSend(5, 210, 220, NOT_STORED, "RESOURCE_EXHAUSTED: test");
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void detectsRefusedReadWithFullDisks() throws IOException {
    faults = "100 fill full-disks\n";
    reads.add(new HistoryEvent.CallFailed(300 * MILLIS, 150 * MILLIS, "RESOURCE_EXHAUSTED: test"));
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void detectsExpiredCursorWithoutQuorum() throws IOException {
    faults = "100 outage no-quorum\n";
    reads.add(new HistoryEvent.CallFailed(300 * MILLIS, 150 * MILLIS, "CURSOR_EXPIRED: test"));
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void reportsLongestDelaysOfEachPhase() throws IOException {
    faults = "25 kill\n";
    addConsumer(EARLIEST, 0, 45, true, 0, 1, 2);
    assertViolations();
    assertThat(report.toString(UTF_8))
        .contains("| start | yes | 2 | 0 | 10 | 80 |", "| kill | yes | 1 | 0 | 10 | 60 |");
  }

  @Test
  void acceptsUnavailableHttpBrokerWithQuorum() throws IOException {
    sends.add(new HistoryEvent.SenderStarted(true, false));
    addSend(5, 70, 80, UNKNOWN, "HTTP_NO_RESPONSE: test");
    addSend(5, 70, 80, NOT_STORED, "HTTP_OVERLOADED: test");
    assertViolations();
  }

  @Test
  void detectsOtherHttpError() throws IOException {
    reads.add(new HistoryEvent.CallFailed(0, 0, "HTTP_CURSOR_DAMAGED: test"));
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void acceptsRedeliveryAfterRefusedCommit() throws IOException {
    addBatch("a", 100, 1, 0);
    addCommit("a", 110, true);
    addBatch("a", 120, 1, 1, 2);
    addBatch("b", 130, 2, 1);
    addCommit("a", 140, false);
    addBatch("b", 150, 2, 2);
    addCommit("b", 160, true);
    assertViolations();
  }

  @Test
  void acceptsCommitThatWasAppliedButNotConfirmed() throws IOException {
    addBatch("a", 100, 1, 0);
    getWorkerEvents("a").add(new HistoryEvent.CommitInvoked(110 * MILLIS));
    addBatch("b", 120, 2, 1);
    addCommit("b", 130, false);
    addBatch("c", 140, 3, 2);
    assertViolations();
  }

  @Test
  void acceptsRedeliveryOfBatchFromBeforeRejoin() throws IOException {
    addBatch("a", 100, 1, 0, 1, 2);
    addBatch("a", 110, 2, 0);
    addCommit("a", 120, true);
    addBatch("b", 130, 3, 1, 2);
    assertViolations();
  }

  @Test
  void detectsMoveThatSkipsUncommittedRecord() throws IOException {
    addBatch("a", 100, 1, 0);
    addCommit("a", 110, true);
    addBatch("a", 120, 1, 1);
    addBatch("b", 130, 2, 2);
    assertViolations(Kind.GROUP_GAP);
  }

  @Test
  void detectsMoveBeforeCommit() throws IOException {
    addBatch("a", 100, 1, 0);
    addBatch("b", 110, 2, 1, 2);
    addCommit("a", 120, true);
    assertViolations(Kind.GROUP_GAP);
  }

  @Test
  void detectsRewindWithoutEffect() throws IOException {
    addBatch("a", 100, 1, 0);
    getWorkerEvents("a").add(new HistoryEvent.BatchesDiscarded());
    addBatch("a", 110, 1, 1, 2);
    assertViolations(Kind.GROUP_GAP);
  }

  @Test
  void detectsRefusedCommitOfReplacedWorkerThatWasApplied() throws IOException {
    addBatch("a", 100, 1, 0, 1);
    addBatch("b", 110, 2, 0);
    addCommit("a", 120, false);
    addBatch("c", 130, 3, 2);
    assertViolations(Kind.GROUP_GAP);
  }

  @Test
  void detectsReorderedBatch() throws IOException {
    addBatch("a", 100, 1, 0, 2, 1, 2);
    assertViolations(Kind.GAP, Kind.REPEAT);
  }

  @Test
  void detectsLostCommit() throws IOException {
    addBatch("a", 100, 1, 0);
    addBatch("a", 105, 1);
    addCommit("a", 110, true);
    addBatch("b", 120, 2, 0, 1, 2);
    assertViolations(Kind.COMMIT_LOST);
  }

  @Test
  void detectsAcceptedCommitOfReplacedWorker() throws IOException {
    addBatch("a", 100, 1, 0);
    addBatch("b", 110, 2, 0, 1, 2);
    addCommit("a", 120, true);
    assertViolations(Kind.STALE_COMMIT);
  }

  @Test
  void detectsPollOfReplacedWorker() throws IOException {
    addBatch("a", 100, 1, 0);
    addBatch("b", 110, 2, 0);
    addBatch("a", 120, 1, 1, 2);
    assertViolations(Kind.STALE_POLL);
  }

  @Test
  void detectsGroupWithoutLastRecord() throws IOException {
    addBatch("a", 100, 1, 0, 1);
    assertViolations(Kind.INCOMPLETE);
  }

  @Test
  void detectsGroupRecordMissingFromReadBack() throws IOException {
    addBatch("a", 100, 1, 0, 1, 2, 3);
    assertViolations(Kind.READERS_DISAGREE);
  }

  @Test
  void acceptsRefusalsOfForbiddenCalls() throws IOException {
    faults = "100 outage no-quorum\n";
    addAccessEvents(
        new HistoryEvent.ProtectedStateSampled("retention=2h"),
        createForbiddenCall(0, true, "PERMISSION_DENIED: test"),
        createForbiddenCall(0, false, "HTTP_UNAUTHENTICATED: test"),
        createForbiddenCall(0, true, "HTTP_WORKER_NOT_FOUND: test"),
        createForbiddenCall(200, true, "TIMEOUT: test"),
        new HistoryEvent.ProtectedStateSampled("retention=2h"));
    assertViolations();
  }

  @Test
  void detectsSuccessfulForbiddenCallWithoutQuorum() throws IOException {
    faults = "100 outage no-quorum\n";
    addAccessEvents(createForbiddenCall(200, true, ""));
    assertViolations(Kind.ACCESS_GRANTED);
  }

  @Test
  void detectsForbiddenCallThatFailedForAnotherReason() throws IOException {
    addAccessEvents(createForbiddenCall(0, true, "GROUP_NOT_EMPTY: test"));
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void detectsUnknownTokenThatWasAuthenticated() throws IOException {
    addAccessEvents(createForbiddenCall(0, false, "PERMISSION_DENIED: test"));
    assertViolations(Kind.UNEXPECTED_ERROR);
  }

  @Test
  void detectsStoredForbiddenRecord() throws IOException {
    storedRecords.add(
        new HistoryEvent.RecordPolled(0, HistoryEvent.FORBIDDEN_PRODUCER, 0, 0, 0, 103));
    assertViolations(Kind.ACCESS_GRANTED);
  }

  @Test
  void detectsChangeOfProtectedState() throws IOException {
    addAccessEvents(
        new HistoryEvent.ProtectedStateSampled("retention=2h"),
        new HistoryEvent.ProtectedStateSampled("retention=1s"));
    assertViolations(Kind.ACCESS_GRANTED);
  }

  private void addBatch(String worker, long timeMillis, long generation, int... sequences) {
    long timeNanos = timeMillis * MILLIS;
    getWorkerEvents(worker).add(new HistoryEvent.BatchPolled(timeNanos + 1, timeNanos, generation));
    getWorkerEvents(worker).addAll(createPolls(sequences));
  }

  private void addCommit(String worker, long timeMillis, boolean accepted) {
    getWorkerEvents(worker).add(new HistoryEvent.CommitInvoked(timeMillis * MILLIS));
    getWorkerEvents(worker).add(new HistoryEvent.CommitCompleted(accepted));
  }

  private List<HistoryEvent> getWorkerEvents(String worker) {
    return otherFiles.computeIfAbsent(HistoryFile.WORKER_PREFIX + worker, _ -> new ArrayList<>());
  }

  private void addAccessEvents(HistoryEvent... events) {
    otherFiles.put(HistoryFile.ACCESS_PREFIX, List.of(events));
  }

  private static HistoryEvent createForbiddenCall(
      long timeMillis, boolean authenticated, String error) {
    long timeNanos = timeMillis * MILLIS;
    return new HistoryEvent.ForbiddenCallCompleted(
        timeNanos, timeNanos, authenticated, "send", error);
  }

  private void addSend(
      int sequence, long start, long end, HistoryEvent.Outcome outcome, String error) {
    sends.add(
        new HistoryEvent.SendInvoked(start * MILLIS, start * MILLIS, 0, sequence, 0, sequence));
    sends.add(
        new HistoryEvent.SendCompleted(end * MILLIS, start * MILLIS, 0, sequence, outcome, error));
  }

  private void addConsumer(
      HistoryEvent.Start start,
      long argument,
      long timeMillis,
      boolean stopAtEnd,
      int... sequences) {
    long timeNanos = timeMillis * MILLIS;
    reads.add(
        new HistoryEvent.ConsumerOpened(timeNanos + 1, timeNanos, start, argument, stopAtEnd));
    reads.addAll(createPolls(sequences));
    if (stopAtEnd) {
      reads.add(END);
    }
  }

  /** Splits cursor 7 into 8 and 9. */
  private void addSplit(char firstKeyMask) {
    reads.add(
        new HistoryEvent.CursorSplit(
            7, 8, 2, firstKeyMask + "1".repeat(HistoryEvent.KEY_COUNT - 1)));
  }

  private void assertViolations(Kind... expected) throws IOException {
    addConsumer(LATEST, 0, 1000, true);
    writeHistory();
    assertThat(
            HistoryChecker.checkHistory(directory, new PrintStream(report, true, UTF_8)).keySet())
        .containsExactlyInAnyOrder(expected);
  }

  private void writeHistory() throws IOException {
    List<HistoryEvent> readBack = new ArrayList<>(storedRecords);
    readBack.addFirst(
        new HistoryEvent.ConsumerOpened(1000 * MILLIS, 1000 * MILLIS, EARLIEST, 0, true));
    readBack.add(END);
    writeEvents(HistoryFile.READ_BACK, readBack);
    writeEvents(HistoryFile.ADMIN, List.of(new HistoryEvent.ClockSampled(0, 0)));
    writeEvents(HistoryFile.TAIL_READER, reads);
    writeEvents(HistoryFile.SENDER_PREFIX, sends);
    for (Map.Entry<String, List<HistoryEvent>> file : otherFiles.entrySet()) {
      writeEvents(file.getKey(), file.getValue());
    }
    Files.writeString(directory.resolve(HistoryFile.SENDER_PREFIX), "SendInvoked\t12", APPEND);
    Files.writeString(directory.resolve("faults"), faults);
  }

  private void writeEvents(String name, List<HistoryEvent> events) throws IOException {
    try (HistoryFile file = new HistoryFile(directory.resolve(name))) {
      events.forEach(file::append);
    }
  }

  private static List<HistoryEvent> createPolls(int... sequences) {
    return new ArrayList<>(Arrays.stream(sequences).mapToObj(s -> createPoll(s, 100 + s)).toList());
  }

  private static HistoryEvent createPoll(int sequence, long appendTimeNanos) {
    return new HistoryEvent.RecordPolled(90 * MILLIS, 0, sequence, 0, sequence, appendTimeNanos);
  }
}
