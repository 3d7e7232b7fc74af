package io.rangelog.bench.check;

import io.rangelog.bench.check.DeliveryChecker.LaneProgress;
import io.rangelog.bench.check.Violations.Kind;
import io.rangelog.bench.driver.SendOutcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongUnaryOperator;

/** Compares what all workers received with the ledgers. Workers may keep running meanwhile. */
public final class RunVerifier {
  private static final int MAX_EXAMPLE_COUNT = 5;

  /** The lanes that one generator process has sent into. */
  public record SendOutcomes(List<Lane.Outcomes> lanes) {}

  /** The records with an unknown outcome that one generator process has received. */
  public record StoredUnknowns(Map<Integer, SequenceRuns> sequencesByLaneId) {}

  private record Matches(long count, List<Long> firstSequences) {}

  // Indexed by lane ID.
  private final List<Lane> lanes;
  private final List<StoredUnknowns> importedUnknowns = new ArrayList<>();
  private final Violations violations;
  private final Queue<DeliveryChecker> checkers = new ConcurrentLinkedQueue<>();

  public RunVerifier(List<TopicLedger> ledgers, Violations violations) {
    this.lanes = ledgers.stream().flatMap(ledger -> ledger.getLanes().stream()).toList();
    this.violations = violations;
  }

  public void addChecker(DeliveryChecker checker) {
    checkers.add(checker);
  }

  /** Must precede {@link #importOutcomes}, after which all counts include the other processes. */
  public SendOutcomes exportOutcomes() {
    return new SendOutcomes(
        lanes.stream().filter(lane -> lane.getSentCount() > 0).map(Lane::exportOutcomes).toList());
  }

  public void importOutcomes(SendOutcomes outcomes) {
    outcomes.lanes().forEach(lane -> lanes.get(lane.laneId()).importOutcomes(lane));
  }

  public StoredUnknowns exportStoredUnknowns() {
    Map<Integer, SequenceRuns> runs = new HashMap<>();
    collectStoredUnknowns()
        .forEach(
            (lane, stored) ->
                runs.put(
                    lane.getId(), SequenceRuns.collectRuns(lane.getSentCount(), stored::getWord)));
    return new StoredUnknowns(runs);
  }

  /** Makes this process's workers need those records too. */
  public void importStoredUnknowns(StoredUnknowns unknowns) {
    importedUnknowns.add(unknowns);
  }

  public long getSentCount() {
    return lanes.stream().mapToLong(Lane::getSentCount).sum();
  }

  public long getPendingSendCount() {
    return lanes.stream().mapToLong(Lane::getPendingCount).sum();
  }

  public long getFailedSendCount() {
    return lanes.stream().mapToLong(Lane::getFailedCount).sum();
  }

  public long getDeliveryCount() {
    return checkers.stream().mapToLong(DeliveryChecker::getDeliveryCount).sum();
  }

  public long getSkippedCheckCount() {
    return checkers.stream().mapToLong(DeliveryChecker::getSkippedCheckCount).sum();
  }

  public long getRedeliveryCount() {
    return checkers.stream().mapToLong(DeliveryChecker::getRedeliveryCount).sum();
  }

  /** Reports the repeats in consumer groups that no refused commit explains. */
  public void checkRedeliveries() {
    checkers.forEach(DeliveryChecker::checkRedeliveries);
  }

  public void resolveSuspicions() {
    checkers.forEach(DeliveryChecker::resolveSuspicions);
  }

  /**
   * Returns whether each worker has every acknowledged record, and every record with an unknown
   * outcome that any worker has.
   */
  public boolean isComplete() {
    Violations omissions = new Violations(_ -> {});
    Map<Lane, SequenceSet> storedUnknowns = collectStoredUnknowns();
    for (DeliveryChecker checker : checkers) {
      findOmissions(checker, storedUnknowns, omissions);
      if (omissions.getTotalCount() > 0) {
        return false;
      }
    }
    return true;
  }

  /** Reports what keeps {@link #isComplete} false. */
  public void reportOmissions() {
    Map<Lane, SequenceSet> storedUnknowns = collectStoredUnknowns();
    checkers.forEach(checker -> findOmissions(checker, storedUnknowns, violations));
  }

  /** Reports delivered records whose send failed as certainly not stored. */
  public void reportRefusedDeliveries() {
    for (DeliveryChecker checker : checkers) {
      for (LaneProgress progress : checker.getOwnLanes()) {
        if (progress.lane.getFailedCount() > 0) {
          reportMatches(
              violations,
              Kind.REFUSED_RECORD_DELIVERED,
              "received records that failed as certainly not stored",
              checker,
              progress,
              progress.excludedBelow,
              word ->
                  progress.lane.getWord(SendOutcome.NOT_STORED, word)
                      & progress.getDeliveredWord(word));
        }
      }
    }
  }

  private static void findOmissions(
      DeliveryChecker checker, Map<Lane, SequenceSet> storedUnknowns, Violations sink) {
    for (LaneProgress progress : checker.getOwnLanes()) {
      long firstSequence;
      synchronized (checker) {
        firstSequence = Math.max(progress.requiredFrom, progress.getDeliveredPrefixLength());
      }
      reportMatches(
          sink,
          Kind.LOST,
          "did not receive acknowledged records before the drain timeout",
          checker,
          progress,
          firstSequence,
          word ->
              progress.lane.getWord(SendOutcome.ACKNOWLEDGED, word)
                  & ~progress.getDeliveredWord(word));
      SequenceSet stored = storedUnknowns.get(progress.lane);
      if (stored != null) {
        reportMatches(
            sink,
            Kind.SERVICES_DISAGREE,
            "did not receive records with an unknown outcome that another service received",
            checker,
            progress,
            firstSequence,
            word -> stored.getWord(word) & ~progress.getDeliveredWord(word));
      }
    }
  }

  /** Runs before a comparison, so that a delivery during it cannot look like a difference. */
  private Map<Lane, SequenceSet> collectStoredUnknowns() {
    Map<Lane, SequenceSet> storedByLane = new HashMap<>();
    for (StoredUnknowns imported : importedUnknowns) {
      imported
          .sequencesByLaneId()
          .forEach(
              (laneId, runs) ->
                  runs.addToSet(
                      storedByLane.computeIfAbsent(lanes.get(laneId), _ -> new SequenceSet())));
    }
    for (DeliveryChecker checker : checkers) {
      for (LaneProgress progress : checker.getOwnLanes()) {
        Lane lane = progress.lane;
        if (lane.getFailedCount() == 0) {
          continue;
        }
        SequenceSet stored = storedByLane.computeIfAbsent(lane, _ -> new SequenceSet());
        synchronized (checker) {
          for (long word = progress.excludedBelow >>> 6; word << 6 < lane.getSentCount(); word++) {
            long bits =
                lane.getWord(SendOutcome.UNKNOWN, word)
                    & progress.getDeliveredWord(word)
                    & ~stored.getWord(word)
                    & getMaskFrom(progress.excludedBelow, word);
            for (; bits != 0; bits &= bits - 1) {
              stored.add((word << 6) + Long.numberOfTrailingZeros(bits));
            }
          }
        }
      }
    }
    return storedByLane;
  }

  private static void reportMatches(
      Violations sink,
      Kind kind,
      String problem,
      DeliveryChecker checker,
      LaneProgress progress,
      long firstSequence,
      LongUnaryOperator matchingBits) {
    synchronized (checker) {
      Matches matches = findMatches(firstSequence, progress.lane.getSentCount(), matchingBits);
      if (matches.count() > 0) {
        sink.add(
            kind,
            matches.count(),
            () ->
                String.format(
                    "%s %s: %d of the %d in %s, starting with sequences %s",
                    checker.describeWorker(),
                    problem,
                    matches.count(),
                    progress.lane.getSentCount(),
                    progress.lane,
                    matches.firstSequences()));
      }
    }
  }

  private static Matches findMatches(
      long firstSequence, long endSequence, LongUnaryOperator matchingBits) {
    long count = 0;
    List<Long> firstSequences = new ArrayList<>();
    for (long word = firstSequence >>> 6; word << 6 < endSequence; word++) {
      long bits = matchingBits.applyAsLong(word) & getMaskFrom(firstSequence, word);
      count += Long.bitCount(bits);
      for (; bits != 0 && firstSequences.size() < MAX_EXAMPLE_COUNT; bits &= bits - 1) {
        firstSequences.add((word << 6) + Long.numberOfTrailingZeros(bits));
      }
    }
    return new Matches(count, firstSequences);
  }

  /** Returns the bits of a word that stand for {@code firstSequence} and above. */
  private static long getMaskFrom(long firstSequence, long wordNumber) {
    return wordNumber == firstSequence >>> 6 ? -1L << firstSequence : -1L;
  }
}
