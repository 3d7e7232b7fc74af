package io.rangelog.simulator.checker;

import io.rangelog.simulator.history.GroupHistory;
import io.rangelog.simulator.history.GroupHistory.Batch;
import io.rangelog.simulator.history.GroupHistory.Delivery;
import io.rangelog.simulator.history.KeyLogs;
import io.rangelog.simulator.history.Property;
import io.rangelog.simulator.history.SentRecord;
import io.rangelog.simulator.history.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The promises of a consumer group, per key:
 *
 * <ul>
 *   <li>No generation polls it after a later generation has.
 *   <li>A worker continues after its own last record, or restarts. A restart skips only records
 *       that somebody tried to commit, and repeats none whose commit succeeded.
 *   <li>Once a record is polled again, its earlier worker was replaced or rewound, and that
 *       worker's commit of it does not succeed.
 *   <li>With a checkpoint store, the output is its log, without gaps or repeats.
 *   <li>The only exceptions are the records that an operator has skipped.
 * </ul>
 */
final class GroupChecker {
  private static final class KeyState {
    final NavigableMap<Long, SentRecord> log = new TreeMap<>();
    String worker = "";
    long generation;

    long polledPosition;

    long attemptedPosition;
    long committedPosition;
  }

  private final GroupHistory group;
  private final Map<String, KeyState> keys = new HashMap<>();
  private final Map<String, List<Batch>> batchesByWorker = new HashMap<>();

  private final Map<Integer, Batch> lastBatchesByRecordId = new HashMap<>();

  private GroupChecker(GroupHistory group) {
    this.group = group;
  }

  static void checkGroup(GroupHistory group, KeyLogs logs) {
    GroupChecker checker = new GroupChecker(group);
    checker.collectLogs(logs);
    for (GroupHistory.Event event : group.getEvents()) {
      switch (event) {
        case GroupHistory.Poll poll -> checker.checkPoll(poll.batch(), poll.nanos());
        case GroupHistory.CommitStart start -> checker.recordCommitStart(start.batch());
        case GroupHistory.CommitSuccess success -> checker.checkCommitSuccess(success.batch());
        case GroupHistory.Output output -> checker.checkOutput(output.batch(), output.nanos());
      }
    }
  }

  /** With short retention, the group may have polled records that no other reader has. */
  private void collectLogs(KeyLogs logs) {
    for (List<SentRecord> log : logs.getLogs(group.getRead().getTopic())) {
      log.stream()
          .filter(group.getRead().getFilter()::matchesRecord)
          .forEach(record -> getKey(record).log.put(logs.getPosition(record), record));
    }
    for (GroupHistory.Event event : group.getEvents()) {
      if (event instanceof GroupHistory.Poll poll) {
        for (Delivery delivery : poll.batch().deliveries()) {
          getKey(delivery.record()).log.put(delivery.position(), delivery.record());
        }
      }
    }
  }

  private void checkPoll(Batch batch, long nowNanos) {
    batchesByWorker.computeIfAbsent(batch.worker(), _ -> new ArrayList<>()).add(batch);
    for (Delivery delivery : batch.deliveries()) {
      KeyState key = getKey(delivery.record());
      if (!group.getRead().getFilter().matchesRecord(delivery.record())) {
        throw createViolation(batch, "returned " + delivery + ", which its filter excludes");
      }
      if (batch.generation() < key.generation) {
        throw createViolation(
            batch, "returned " + delivery + " after generation " + key.generation + " had its key");
      }
      boolean continues =
          key.worker.equals(batch.worker())
              && delivery.position() > key.polledPosition
              && findMissingRecords(key, key.polledPosition, delivery).findAny().isEmpty();
      if (!continues && !group.usesStore()) {
        checkSuccessor(batch, delivery, key.attemptedPosition, nowNanos);
      }
      lastBatchesByRecordId.put(delivery.record().getId(), batch);
      key.worker = batch.worker();
      key.generation = batch.generation();

      key.polledPosition = delivery.position();
    }
  }

  private void recordCommitStart(Batch batch) {

    for (Batch covered : findCoveredBatches(batch)) {
      for (Delivery delivery : covered.deliveries()) {
        KeyState key = getKey(delivery.record());
        key.attemptedPosition = Math.max(key.attemptedPosition, delivery.position());
      }
    }
  }

  private void checkCommitSuccess(Batch batch) {

    // An earlier generation may belong to a session that ended without the application's notice.
    for (Batch covered : findCoveredBatches(batch)) {
      if (covered.generation() == batch.generation()) {
        for (Delivery delivery : covered.deliveries()) {
          Batch lastBatch = lastBatchesByRecordId.getOrDefault(delivery.record().getId(), covered);
          if (lastBatch.number() > covered.number()) {
            throw createViolation(batch, "was committed after " + lastBatch + " had " + delivery);
          }
          KeyState key = getKey(delivery.record());
          key.committedPosition = Math.max(key.committedPosition, delivery.position());
        }
      }
    }
  }

  private void checkOutput(Batch batch, long nowNanos) {
    for (Delivery delivery : batch.deliveries()) {
      KeyState key = getKey(delivery.record());
      checkSuccessor(batch, delivery, key.committedPosition, nowNanos);
      key.committedPosition = delivery.position();
    }
  }

  /** Checks that {@code delivery} is not committed, and skips nothing above {@code position}. */
  private void checkSuccessor(Batch batch, Delivery delivery, long position, long nowNanos) {
    KeyState key = getKey(delivery.record());
    if (delivery.position() <= key.committedPosition) {
      throw createViolation(batch, "repeated the committed " + delivery);
    }
    for (Map.Entry<Long, SentRecord> skipped :
        findMissingRecords(key, position, delivery).toList()) {
      if (!group.getRead().mayStartAfter(skipped.getValue(), skipped.getKey(), nowNanos)
          || key.committedPosition > 0) {
        throw createViolation(batch, "skipped " + skipped.getValue() + " before " + delivery);
      }
    }
  }

  /**
   * Returns the records between {@code position} and {@code delivery} that no operator has skipped.
   */
  private Stream<Map.Entry<Long, SentRecord>> findMissingRecords(
      KeyState key, long position, Delivery delivery) {
    return key
        .log
        .subMap(Math.min(position, delivery.position() - 1), false, delivery.position(), false)
        .entrySet()
        .stream()
        .filter(entry -> !group.maySkip(entry.getValue(), entry.getKey()));
  }

  /** Returns {@code batch}, which may be a prefix, and the earlier batches of its worker. */
  private List<Batch> findCoveredBatches(Batch batch) {
    List<Batch> covered = new ArrayList<>(batchesByWorker.getOrDefault(batch.worker(), List.of()));
    covered.removeIf(earlier -> earlier.number() >= batch.number());
    covered.add(batch);
    return covered;
  }

  private KeyState getKey(SentRecord record) {
    return keys.computeIfAbsent(record.getKey(), _ -> new KeyState());
  }

  private Violation createViolation(Batch batch, String problem) {
    return new Violation(Property.GROUP, "%s: %s %s", group, batch, problem);
  }
}
