package io.rangelog.bench.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rangelog.bench.check.Violations.Kind;
import io.rangelog.bench.driver.RecordBytes;
import io.rangelog.protocol.IntervalSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks the deliveries of one worker or consumer group. Its state outlives the worker's restarts,
 * so an inexact resume shows as a duplicate or a loss. Callers synchronize on it, once per batch.
 */
public final class DeliveryChecker {
  private static final int MAX_GAP_COUNT = 1 << 14;
  private static final int MAX_SUSPICION_COUNT = 1 << 12;

  /** What the worker has received of one lane. */
  final class LaneProgress {
    final Lane lane;
    final long excludedBelow;
    final long requiredFrom;
    private final int laneIndex;
    // Only a record below this sequence can be the late side of an inversion.
    private long highestGapSequence;
    // The repeats of each sequence, less its refused commits. No value is 0.
    private final Map<Long, Integer> unexplainedRepeatCounts = new HashMap<>();

    private LaneProgress(Lane lane, long excludedBelow, long requiredFrom) {
      this.lane = lane;
      this.excludedBelow = excludedBelow;
      this.requiredFrom = requiredFrom;
      this.laneIndex = lane.getId() - firstLaneId;
      delivered.addLane(laneIndex, excludedBelow);
    }

    /** Includes the sequences below {@link #excludedBelow}. */
    long getDeliveredWord(long wordNumber) {
      return delivered.getWord(laneIndex, wordNumber);
    }

    long getDeliveredPrefixLength() {
      return delivered.getFullPrefixLength(laneIndex);
    }

    private void addUnexplainedRepeats(long sequence, int count) {
      unexplainedRepeatCounts.merge(
          sequence, count, (first, second) -> first + second == 0 ? null : first + second);
    }
  }

  private record LaneKey(int laneId, String key) {}

  /** A violation if the record was acknowledged; a failed send has no promised position. */
  private record Suspicion(Lane lane, long sequence, Kind kind, String description) {}

  private final String workerName;
  private final int firstLaneId;
  private final @Nullable LaneProgress[] progressByLane;
  private final DeliveredSequences delivered;
  private final List<LaneProgress> ownLanes = new ArrayList<>();
  private final Violations violations;
  // The highest sequence of each key that arrived without its predecessor. In any inversion, some
  // record after the late one arrived that way, so these are the only keys that need state.
  private final SequencedMap<LaneKey, Long> gaps = new LinkedHashMap<>();
  private final List<Suspicion> suspicions = new ArrayList<>();
  private long skippedCheckCount;
  private long deliveryCount;
  private boolean defersDuplicateCheck;
  private long redeliveryCount;
  private String lastResume = "never restarted";

  public DeliveryChecker(
      String workerName,
      TopicLedger ledger,
      IntervalSet keyHashes,
      List<Integer> filterValues,
      StartBounds bounds,
      Violations violations) {
    this.workerName = workerName;
    this.firstLaneId = ledger.getFirstLaneId();
    this.violations = violations;
    progressByLane = new LaneProgress[ledger.getLaneCount()];
    delivered = new DeliveredSequences(ledger.getLaneCount());
    for (int i = 0; i < progressByLane.length; i++) {
      Lane lane = ledger.getLanes().get(i);
      if (lane.isSelected(keyHashes, filterValues)) {
        ownLanes.add(new LaneProgress(lane, bounds.getExcludedBelow(i), bounds.getRequiredFrom(i)));
        progressByLane[i] = ownLanes.getLast();
      }
    }
  }

  /** Checks a record for which {@code stamp} was just read successfully. */
  public void checkDelivery(Stamp stamp, RecordBytes record) {
    deliveryCount++;
    int laneIndex = stamp.getLaneId() - firstLaneId;
    if (!delivered.hasLane(laneIndex)) {
      violations.add(Kind.OUTSIDE_SLICE, () -> describeDelivery(stamp, record));
      return;
    }
    long sequence = stamp.getSequence();
    if (!delivered.add(laneIndex, sequence)) {
      LaneProgress progress = getProgress(laneIndex);
      if (sequence < progress.excludedBelow) {
        addSuspicion(progress, Kind.BEFORE_START, stamp, record, "from before its start position");
      } else if (!defersDuplicateCheck) {
        violations.add(Kind.DUPLICATE, () -> describeDelivery(stamp, record));
      } else {
        redeliveryCount++;
        progress.addUnexplainedRepeats(sequence, 1);
      }
      return;
    }
    if (!gaps.isEmpty() && sequence < getProgress(laneIndex).highestGapSequence) {
      Long laterSequence = gaps.get(createLaneKey(stamp, record));
      if (laterSequence != null && laterSequence > sequence) {
        addSuspicion(
            getProgress(laneIndex),
            Kind.OUT_OF_ORDER,
            stamp,
            record,
            "after the key's sequence " + laterSequence);
      }
    }
    long predecessor = stamp.getPredecessor();
    if (predecessor != Stamp.NO_PREDECESSOR && !delivered.contains(laneIndex, predecessor)) {
      addGap(getProgress(laneIndex), stamp, record);
    }
  }

  /** Reports a record whose stamp could not be read. */
  public void reportCorruption(RecordBytes record) {
    deliveryCount++;
    violations.add(
        Kind.CORRUPT,
        () ->
            String.format(
                "%s received key \"%s\" with a %d-byte value that fails its checksum",
                describeWorker(), getKeyText(record), record.getValueLength()));
  }

  /** Notes a resume from a saved cursor, for the descriptions of later violations. */
  public synchronized void noteResume(boolean isMidBatch, String cursor) {
    lastResume =
        String.format(
            "last resumed %s after %d deliveries from cursor %s",
            isMidBatch ? "in mid-batch" : "at a batch end", deliveryCount, cursor);
  }

  /**
   * Leaves duplicates to {@link #checkRedeliveries}. A group repeats the records of a refused
   * commit, and the repetition can arrive before the refusal.
   */
  public synchronized void deferDuplicateCheck() {
    defersDuplicateCheck = true;
  }

  /** Permits one repeat of a record whose commit was refused. */
  public synchronized void permitRedelivery(int laneId, long sequence) {
    if (delivered.hasLane(laneId - firstLaneId)) {
      getProgress(laneId - firstLaneId).addUnexplainedRepeats(sequence, -1);
    }
  }

  synchronized void checkRedeliveries() {
    for (LaneProgress progress : ownLanes) {
      progress.unexplainedRepeatCounts.forEach(
          (sequence, count) -> {
            if (count > 0) {
              violations.add(
                  Kind.DUPLICATE,
                  count,
                  () ->
                      "%s received sequence %d of lane %d again without a refused commit of it"
                          .formatted(describeWorker(), sequence, progress.lane.getId()));
            }
          });
    }
  }

  synchronized long getRedeliveryCount() {
    return redeliveryCount;
  }

  /** Turns suspicions about acknowledged records into violations, and drops the disproved ones. */
  synchronized void resolveSuspicions() {
    suspicions.removeIf(
        suspicion -> {
          boolean isResolved = suspicion.lane().isResolved(suspicion.sequence());
          if (isResolved && suspicion.lane().isAcknowledged(suspicion.sequence())) {
            violations.add(suspicion.kind(), suspicion::description);
          }
          return isResolved;
        });
  }

  List<LaneProgress> getOwnLanes() {
    return ownLanes;
  }

  synchronized long getDeliveryCount() {
    return deliveryCount;
  }

  /** Returns how many gaps and suspicions were dropped to bound memory. */
  synchronized long getSkippedCheckCount() {
    return skippedCheckCount;
  }

  synchronized String describeWorker() {
    return workerName + " (" + deliveryCount + " deliveries; " + lastResume + ")";
  }

  private LaneProgress getProgress(int laneIndex) {
    return Objects.requireNonNull(progressByLane[laneIndex]);
  }

  private void addGap(LaneProgress progress, Stamp stamp, RecordBytes record) {
    gaps.merge(createLaneKey(stamp, record), stamp.getSequence(), Math::max);
    progress.highestGapSequence = Math.max(progress.highestGapSequence, stamp.getSequence());
    if (gaps.size() > MAX_GAP_COUNT) {
      gaps.pollFirstEntry();
      skippedCheckCount++;
    }
  }

  private void addSuspicion(
      LaneProgress progress, Kind kind, Stamp stamp, RecordBytes record, String problem) {
    if (suspicions.size() == MAX_SUSPICION_COUNT) {
      skippedCheckCount++;
      return;
    }
    String description = describeDelivery(stamp, record) + " " + problem;
    suspicions.add(new Suspicion(progress.lane, stamp.getSequence(), kind, description));
  }

  private String describeDelivery(Stamp stamp, RecordBytes record) {
    return String.format(
        Locale.ROOT,
        "%s received key \"%s\" (hash prefix %08x, lane %d, sequence %d, scheduled at %.6f s)",
        describeWorker(),
        getKeyText(record),
        stamp.getKeyHashPrefix(),
        stamp.getLaneId(),
        stamp.getSequence(),
        stamp.getScheduledNanos() / 1e9);
  }

  private static LaneKey createLaneKey(Stamp stamp, RecordBytes record) {
    return new LaneKey(stamp.getLaneId(), getKeyText(record));
  }

  private static String getKeyText(RecordBytes record) {
    return new String(
        record.getKeyArray(), record.getKeyOffset(), record.getKeyLength(), ISO_8859_1);
  }
}
