package io.rangelog.audit.check;

import io.rangelog.audit.check.AuditViolations.Kind;
import io.rangelog.audit.history.HistoryEvent;
import io.rangelog.audit.history.HistoryEvent.Outcome;
import io.rangelog.audit.history.HistoryFile;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the files of one history directory against each promise. */
public final class HistoryChecker {
  private static final String FAULT_FILE_NAME = "faults";

  /** An HTTP request goes to one broker, which may be down or cut off while a quorum exists. */
  private static final List<String> HTTP_UNAVAILABILITY_CODES =
      List.of("HTTP_NO_RESPONSE", "HTTP_TIMEOUT", "HTTP_KEY_UNAVAILABLE", "HTTP_OVERLOADED");

  private final Path directory;
  private final AuditViolations violations;
  private final FaultTimeline timeline = new FaultTimeline();
  private final Map<Long, AuditedRecord> sentRecords = new HashMap<>();
  private final List<KeyLog> logs = new ArrayList<>();
  private final Map<String, Long> statistics = new TreeMap<>();
  private HistoryEvent.SenderStarted sender = new HistoryEvent.SenderStarted(false, false);
  private @Nullable String initialProtectedState;

  private HistoryChecker(Path directory, PrintStream output) {
    this.directory = directory;
    violations = new AuditViolations(output);
  }

  /** Prints a report, and returns the count of each kind of violation that occurred. */
  public static Map<Kind, Long> checkHistory(Path directory, PrintStream output)
      throws IOException {
    HistoryChecker checker = new HistoryChecker(directory, output);
    checker.readAdminFile();
    for (Path path : checker.listFiles(HistoryFile.SENDER_PREFIX)) {
      HistoryFile.readEvents(path, checker::addSenderEvent);
    }
    checker.readLogs();
    checker.checkStoredRecords();
    checker.checkReader(directory.resolve(HistoryFile.READ_BACK));
    for (Path path : checker.listFiles(HistoryFile.READER_PREFIX)) {
      checker.checkReader(path);
    }
    checker.checkGroup();
    for (Path path : checker.listFiles(HistoryFile.ACCESS_PREFIX)) {
      HistoryFile.readEvents(path, checker::checkAccessEvent);
    }
    checker.timeline.printReport(output);
    output.println("Statistics: " + checker.statistics);
    output.println("Violations: " + checker.violations.getCounts());
    return checker.violations.getCounts();
  }

  private void readAdminFile() throws IOException {
    List<HistoryEvent> events = new ArrayList<>();
    HistoryFile.readEvents(directory.resolve(HistoryFile.ADMIN), events::add);
    Path faultFile = directory.resolve(FAULT_FILE_NAME);
    for (HistoryEvent event : events) {
      if (event instanceof HistoryEvent.ClockSampled clock && Files.exists(faultFile)) {
        timeline.readFaults(faultFile, clock);
      } else if (event instanceof HistoryEvent.CallFailed failure) {
        checkError(failure.invokedNanos(), failure.timeNanos(), failure.error(), HistoryFile.ADMIN);
      } else if (event instanceof HistoryEvent.TopicSampled topic) {
        statistics.put("splits", topic.splitCount());
        statistics.put("merges", topic.mergeCount());
        statistics.put("handoffs", topic.handoffCount());
        statistics.put("recoveries", topic.recoveryCount());
      }
    }
  }

  private void addSenderEvent(HistoryEvent event) {
    switch (event) {
      case HistoryEvent.SenderStarted started -> {
        sender = started;
        incrementStatistic("senders");
      }
      case HistoryEvent.SendInvoked send -> {
        AuditedRecord record =
            sentRecords.computeIfAbsent(
                getRecordId(send.producer(), send.sequence()),
                _ -> new AuditedRecord(send, !sender.sequenced() && !sender.shortTimeout()));
        record.firstInvokedNanos = Math.min(record.firstInvokedNanos, send.timeNanos());
        record.sendCount++;
      }
      case HistoryEvent.SendCompleted completion -> addCompletion(completion);
      default -> throw new IllegalStateException("unexpected event of a sender: " + event);
    }
  }

  private void addCompletion(HistoryEvent.SendCompleted event) {
    AuditedRecord record =
        Objects.requireNonNull(sentRecords.get(getRecordId(event.producer(), event.sequence())));
    Outcome outcome = event.outcome();
    incrementStatistic(outcome.name());
    if (outcome == Outcome.APPENDED || outcome == Outcome.DUPLICATE) {
      record.firstAcknowledgedNanos = Math.min(record.firstAcknowledgedNanos, event.timeNanos());
      if (outcome == Outcome.APPENDED && record.reportedAppended) {
        violations.add(Kind.APPENDED_TWICE, record, event);
      }
      record.reportedAppended |= outcome == Outcome.APPENDED;
      return;
    }
    record.refusedCount += outcome == Outcome.NOT_STORED ? 1 : 0;
    if (event.error().startsWith("STALE_SEQUENCE")) {
      timeline.addError(event.invokedNanos(), event.timeNanos(), event.error());
      violations.add(Kind.STALE_SEQUENCE, record, event);
    } else if (Stream.of("RESOURCE_EXHAUSTED", "HTTP_RESOURCE_EXHAUSTED")
            .anyMatch(event.error()::startsWith)
        && timeline.hadFullDisks(event.invokedNanos(), event.timeNanos())) {
      timeline.addError(event.invokedNanos(), event.timeNanos(), event.error());
    } else if (!sender.shortTimeout() || !event.error().startsWith("TIMEOUT")) {
      checkError(event.invokedNanos(), event.timeNanos(), event.error(), record);
    }
  }

  private void readLogs() throws IOException {
    List<List<AuditedRecord>> recordsByKey =
        Stream.<List<AuditedRecord>>generate(ArrayList::new).limit(HistoryEvent.KEY_COUNT).toList();
    HistoryFile.readEvents(
        directory.resolve(HistoryFile.READ_BACK),
        event -> {
          if (event instanceof HistoryEvent.RecordPolled polled) {
            AuditedRecord record = findSentRecord(polled);
            if (record == null) {
              return;
            }
            if (record.index >= 0) {
              violations.add(Kind.DUPLICATED, record, polled);
              return;
            }
            record.index = recordsByKey.get(record.key).size();
            record.appendTimeNanos = polled.appendTimeNanos();
            recordsByKey.get(record.key).add(record);
          }
        });
    recordsByKey.forEach(records -> logs.add(new KeyLog(records)));
  }

  private void checkStoredRecords() {
    for (AuditedRecord record : sentRecords.values()) {
      boolean stored = record.index >= 0;
      if (record.isAcknowledged() && !stored) {
        violations.add(Kind.LOST, record);
      } else if (stored && record.refusedCount == record.sendCount) {
        violations.add(Kind.STORED_AFTER_REFUSAL, record);
      }
      if (stored) {
        incrementStatistic(record.isAcknowledged() ? "stored" : "storedUnacknowledged");
      }
    }
    if (!statistics.containsKey("stored")) {
      violations.add(Kind.INCOMPLETE, "the read-back has no acknowledged record");
    }
    logs.forEach(log -> log.checkOrder(violations));
  }

  private void checkReader(Path path) throws IOException {
    String name = path.getFileName().toString();
    ReaderChecker reader = new ReaderChecker(name, logs, violations);
    HistoryFile.readEvents(
        path,
        event -> {
          incrementStatistic(event.getClass().getSimpleName());
          switch (event) {
            case HistoryEvent.ConsumerOpened opened -> reader.openConsumer(opened);
            case HistoryEvent.RecordPolled polled -> checkPolledRecord(name, reader, polled);
            case HistoryEvent.CursorSaved saved -> reader.saveCursor(saved);
            case HistoryEvent.CursorSplit split -> reader.splitCursor(split);
            case HistoryEvent.CursorsMerged merged -> reader.mergeCursors(merged);
            case HistoryEvent.EndReached _ -> reader.checkEnd();
            case HistoryEvent.CallFailed failure ->
                checkError(failure.invokedNanos(), failure.timeNanos(), failure.error(), name);
            default -> throw new IllegalStateException("unexpected event of a reader: " + event);
          }
        });
    reader.checkCompleteness();
  }

  private void checkPolledRecord(
      String name, ReaderChecker reader, HistoryEvent.RecordPolled polled) {
    AuditedRecord record = findStoredRecord(name, polled);
    if (record == null) {
      return;
    }
    reader.checkRecord(polled, record);
    if (name.equals(HistoryFile.TAIL_READER)) {
      timeline.addDelivery(record, polled.timeNanos());
    }
  }

  private void checkGroup() throws IOException {
    List<Path> paths = listFiles(HistoryFile.WORKER_PREFIX);
    GroupHistoryChecker group = new GroupHistoryChecker(logs, violations, this::incrementStatistic);
    for (Path path : paths) {
      String name = path.getFileName().toString();
      GroupHistoryChecker.Worker worker = group.new Worker(name);
      HistoryFile.readEvents(
          path,
          event -> {
            switch (event) {
              case HistoryEvent.BatchPolled batch -> worker.startBatch(batch);
              case HistoryEvent.RecordPolled polled -> {
                AuditedRecord record = findStoredRecord(name, polled);
                if (record != null) {
                  worker.addRecord(record);
                }
              }
              case HistoryEvent.CommitInvoked commit -> worker.invokeCommit(commit.timeNanos());
              case HistoryEvent.CommitCompleted commit -> worker.completeCommit(commit.accepted());
              case HistoryEvent.BatchesDiscarded _ -> worker.discardBatches();
              case HistoryEvent.CallFailed failure ->
                  checkError(failure.invokedNanos(), failure.timeNanos(), failure.error(), name);
              default -> throw new IllegalStateException("unexpected event of a worker: " + event);
            }
          });
    }
    if (!paths.isEmpty()) {
      group.checkDeliveries();
    }
  }

  private void checkAccessEvent(HistoryEvent event) {
    switch (event) {
      case HistoryEvent.ForbiddenCallCompleted call -> {
        String code = call.error().split(":", 2)[0].replaceFirst("^HTTP_", "");
        String expectedCode = call.authenticated() ? "PERMISSION_DENIED" : "UNAUTHENTICATED";
        if (code.isEmpty()) {
          violations.add(Kind.ACCESS_GRANTED, call);
        } else if (code.equals(expectedCode) || code.equals("WORKER_NOT_FOUND")) {
          // A worker ID is valid only with the token that joined.
          incrementStatistic("forbiddenCallsRefused");
        } else {
          checkError(call.invokedNanos(), call.timeNanos(), call.error(), call.call());
        }
      }
      case HistoryEvent.ProtectedStateSampled(String state) -> {
        if (initialProtectedState == null) {
          initialProtectedState = state;
        } else if (!state.equals(initialProtectedState)) {
          violations.add(Kind.ACCESS_GRANTED, initialProtectedState, "changed to", state);
        }
      }
      default -> throw new IllegalStateException("unexpected event of an access check: " + event);
    }
  }

  /** Only unavailability may be reported without a quorum; any other error is never expected. */
  private void checkError(long invokedNanos, long failedNanos, String error, Object source) {
    boolean hadQuorum = timeline.addError(invokedNanos, failedNanos, error);
    if (HTTP_UNAVAILABILITY_CODES.stream().anyMatch(error::startsWith)) {
      return;
    }
    if (hadQuorum
        || Stream.of("TIMEOUT", "KEY_UNAVAILABLE", "BUFFER_FULL").noneMatch(error::startsWith)) {
      violations.add(
          Kind.UNEXPECTED_ERROR, source, "invoked", invokedNanos, "failed", failedNanos, error);
    }
  }

  /** Reports a violation and returns null unless the read-back has the polled record. */
  private @Nullable AuditedRecord findStoredRecord(String name, HistoryEvent.RecordPolled polled) {
    AuditedRecord record = findSentRecord(polled);
    if (record == null) {
      boolean forbidden = polled.producer() == HistoryEvent.FORBIDDEN_PRODUCER;
      violations.add(forbidden ? Kind.ACCESS_GRANTED : Kind.NEVER_SENT, name, polled);
      return null;
    }
    if (record.index < 0 || record.appendTimeNanos != polled.appendTimeNanos()) {
      violations.add(Kind.READERS_DISAGREE, name, polled, "but the read-back has", record);
      return null;
    }
    return record;
  }

  private @Nullable AuditedRecord findSentRecord(HistoryEvent.RecordPolled polled) {
    AuditedRecord record = sentRecords.get(getRecordId(polled.producer(), polled.sequence()));
    return record != null && record.key == polled.key() && record.checksum == polled.checksum()
        ? record
        : null;
  }

  private void incrementStatistic(String name) {
    statistics.merge(name, 1L, Long::sum);
  }

  private List<Path> listFiles(String prefix) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.filter(p -> p.getFileName().toString().startsWith(prefix)).sorted().toList();
    }
  }

  /** Puts the producer in bits that {@link Long#hashCode} does not fold onto the sequence. */
  private static long getRecordId(int producer, int sequence) {
    return ((long) Integer.reverse(producer) << 32) | Integer.toUnsignedLong(sequence);
  }
}
