package io.rangelog.audit.check;

import static io.rangelog.audit.check.AuditedRecord.NEVER;
import static java.util.Comparator.comparingLong;

import io.rangelog.audit.check.AuditViolations.Kind;
import io.rangelog.audit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Checks the workers of one group against each other, key by key. A delivery starts no earlier than
 * the end of what was certainly committed, and no later than the end of what may have been. A
 * refused commit may have been applied, because its worker can be replaced before the response
 * arrives, but not if its records had been delivered again before it was invoked.
 */
final class GroupHistoryChecker {
  /** The records of one key in one batch: the indexes from startIndex to before endIndex. */
  private static final class Delivery {
    final String workerName;
    final HistoryEvent.BatchPolled batch;
    final int startIndex;
    int endIndex;

    /** Whether it directly follows an uncommitted delivery to the same worker. */
    final boolean continued;

    long commitInvokedNanos = NEVER;
    boolean committed;
    boolean redeliveredBeforeCommit;

    Delivery(String workerName, HistoryEvent.BatchPolled batch, int startIndex, boolean continued) {
      this.workerName = workerName;
      this.batch = batch;
      this.startIndex = startIndex;
      this.endIndex = startIndex;
      this.continued = continued;
    }

    @Override
    public String toString() {
      return "[%s %s indexes=%d..%d commitInvoked=%d]"
          .formatted(workerName, batch, startIndex, endIndex - 1, commitInvokedNanos);
    }
  }

  /** Collects the deliveries of one history file. */
  final class Worker {
    private final String name;
    private final List<Delivery> uncommitted = new ArrayList<>();
    private final Map<Integer, Delivery> lastUncommittedByKey = new HashMap<>();
    private HistoryEvent.BatchPolled batch = new HistoryEvent.BatchPolled(0, 0, 0);

    Worker(String name) {
      this.name = name;
    }

    void startBatch(HistoryEvent.BatchPolled event) {
      batch = event;
    }

    void addRecord(AuditedRecord record) {
      Delivery delivery = lastUncommittedByKey.get(record.key);
      boolean continued = delivery != null && delivery.endIndex == record.index;
      if (delivery == null || !delivery.batch.equals(batch)) {
        delivery = new Delivery(name, batch, record.index, continued);
        deliveriesByKey.get(record.key).add(delivery);
        lastUncommittedByKey.put(record.key, delivery);
        uncommitted.add(delivery);
      } else if (!continued) {
        Kind kind = record.index > delivery.endIndex ? Kind.GAP : Kind.REPEAT;
        violations.add(kind, record, "follows", delivery);
      }
      delivery.endIndex = record.index + 1;
      statistics.accept("groupRecords");
    }

    void invokeCommit(long timeNanos) {
      for (Delivery delivery : uncommitted) {
        delivery.commitInvokedNanos = Math.min(delivery.commitInvokedNanos, timeNanos);
      }
    }

    void completeCommit(boolean accepted) {
      statistics.accept(accepted ? "commitsAccepted" : "commitsRefused");
      for (Delivery delivery : uncommitted) {
        // The worker may have been replaced between two generations, which voids the older batch.
        delivery.committed = accepted && delivery.batch.generation() == batch.generation();
      }
      discardBatches();
    }

    void discardBatches() {
      uncommitted.clear();
      lastUncommittedByKey.clear();
    }
  }

  private final List<KeyLog> logs;
  private final AuditViolations violations;
  private final Consumer<String> statistics;
  private final List<List<Delivery>> deliveriesByKey =
      Stream.<List<Delivery>>generate(ArrayList::new).limit(HistoryEvent.KEY_COUNT).toList();

  /** {@code statistics} increments the counter of the given name. */
  GroupHistoryChecker(List<KeyLog> logs, AuditViolations violations, Consumer<String> statistics) {
    this.logs = logs;
    this.violations = violations;
    this.statistics = statistics;
  }

  void checkDeliveries() {
    for (int key = 0; key < HistoryEvent.KEY_COUNT; key++) {
      List<Delivery> byPollEnd = sortDeliveries(key, delivery -> delivery.batch.timeNanos());
      checkRedeliveries(key, byPollEnd);
      checkGaps(key, byPollEnd);
      int endIndex = byPollEnd.stream().mapToInt(delivery -> delivery.endIndex).max().orElse(0);
      if (endIndex < logs.get(key).findEndOfAcknowledged(NEVER)) {
        violations.add(Kind.INCOMPLETE, "the group omits", logs.get(key).getRecord(endIndex));
      }
    }
  }

  /** Compares each delivery with those whose polls had returned before its own was invoked. */
  private void checkRedeliveries(int key, List<Delivery> byPollEnd) {
    List<Delivery> awaitingCommit = new ArrayList<>();
    Delivery furthestCommitted = null;
    long maxGeneration = 0;
    int earlierCount = 0;
    Delivery previous = null;
    for (Delivery delivery : sortDeliveries(key, d -> d.batch.invokedNanos())) {
      HistoryEvent.BatchPolled batch = delivery.batch;
      // The loop stops at this delivery at the latest.
      while (byPollEnd.get(earlierCount).batch.timeNanos() < batch.invokedNanos()) {
        Delivery earlier = byPollEnd.get(earlierCount++);
        maxGeneration = Math.max(maxGeneration, earlier.batch.generation());
        if (!earlier.committed && earlier.commitInvokedNanos != NEVER) {
          awaitingCommit.add(earlier);
        } else if (earlier.committed
            && (furthestCommitted == null || earlier.endIndex > furthestCommitted.endIndex)) {
          furthestCommitted = earlier;
        }
      }
      if (furthestCommitted != null && delivery.startIndex < furthestCommitted.endIndex) {
        boolean stale = batch.timeNanos() < furthestCommitted.commitInvokedNanos;
        Kind kind = stale ? Kind.STALE_COMMIT : Kind.COMMIT_LOST;
        violations.add(kind, "key", key, delivery, "repeats the committed", furthestCommitted);
      }
      if (batch.generation() != 0 && batch.generation() < maxGeneration) {
        violations.add(Kind.STALE_POLL, "key", key, delivery, "follows generation", maxGeneration);
      }
      awaitingCommit.removeIf(earlier -> earlier.commitInvokedNanos < batch.invokedNanos());
      for (Delivery earlier : awaitingCommit) {
        earlier.redeliveredBeforeCommit |=
            delivery.startIndex < earlier.endIndex
                && batch.timeNanos() < earlier.commitInvokedNanos;
      }
      if (previous != null && !previous.workerName.equals(delivery.workerName)) {
        statistics.accept("groupKeyMoves");
      }
      previous = delivery;
    }
  }

  private void checkGaps(int key, List<Delivery> byPollEnd) {
    List<Delivery> byCommitStart = sortDeliveries(key, delivery -> delivery.commitInvokedNanos);
    int commitCount = 0;
    int maxCommittedIndex = 0;
    for (Delivery delivery : byPollEnd) {
      // The loop stops at this delivery at the latest.
      while (byCommitStart.get(commitCount).commitInvokedNanos < delivery.batch.timeNanos()) {
        Delivery earlier = byCommitStart.get(commitCount++);
        if (earlier.redeliveredBeforeCommit) {
          statistics.accept("staleDeliveriesRefused");
        } else {
          maxCommittedIndex = Math.max(maxCommittedIndex, earlier.endIndex);
        }
      }
      if (!delivery.continued && delivery.startIndex > maxCommittedIndex) {
        AuditedRecord skipped = logs.get(key).getRecord(maxCommittedIndex);
        violations.add(Kind.GROUP_GAP, delivery, "skips the uncommitted", skipped);
      }
    }
  }

  private List<Delivery> sortDeliveries(int key, ToLongFunction<Delivery> timeFunction) {
    return deliveriesByKey.get(key).stream().sorted(comparingLong(timeFunction)).toList();
  }
}
