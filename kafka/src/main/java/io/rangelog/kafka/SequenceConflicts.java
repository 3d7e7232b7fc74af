package io.rangelog.kafka;

import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The producers without exact retries that have reused the sequence of a stored batch. Thread-safe.
 *
 * <p>Such a client has not seen that batch acknowledged, and normally repeats it soon. If it has
 * given the batch up, it keeps using the sequence. So after a timeout, another batch may have that
 * sequence too. The stored one is then <i>displaced</i>, and would be stored again under a later
 * sequence, so its repetition fails.
 */
final class SequenceConflicts {
  /** Twice the longest retry delay of KafkaJS. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final int MAX_PRODUCER_COUNT = 4096;

  private record Conflict(long storedSequence, Deadline deadline, boolean isDisplaced) {}

  private final Duration timeout;
  private final LinkedHashMap<PartitionProducer.Key, Conflict> conflictsByKey =
      new LinkedHashMap<>();

  SequenceConflicts(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns whether the batch that has {@code storedSequence} may be displaced now. */
  synchronized boolean addConflict(PartitionProducer.Key key, long storedSequence) {
    Conflict conflict = conflictsByKey.get(key);
    if (conflict != null && conflict.storedSequence() == storedSequence) {
      boolean isDisplaced = conflict.deadline().hasPassed();
      conflictsByKey.putLast(key, new Conflict(storedSequence, conflict.deadline(), isDisplaced));
      return isDisplaced;
    }
    conflictsByKey.putLast(
        key, new Conflict(storedSequence, Deadline.createAfter(timeout), /* isDisplaced= */ false));
    if (conflictsByKey.size() > MAX_PRODUCER_COUNT) {
      conflictsByKey.pollFirstEntry();
    }
    return false;
  }

  /** Returns whether {@code span} has the records of a displaced batch, in a later slot. */
  synchronized boolean repeatsDisplacedBatch(PartitionProducer.Key key, BatchSpan span) {
    Conflict conflict = conflictsByKey.get(key);
    return conflict != null
        && conflict.isDisplaced()
        && span.matchesInEarlierSlot(conflict.storedSequence());
  }

  /** Follows the repetition of a displaced batch, after which equal records are new ones. */
  synchronized void removeConflict(PartitionProducer.Key key) {
    conflictsByKey.remove(key);
  }
}
