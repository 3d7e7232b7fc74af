package io.rangelog.protocol.cursor;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A step function from key hashes of one topic to positions: every record at or below it is
 * consumed. Hashes without a position are outside the cursor's key slice.
 *
 * @param topicNameHash distinguishes another topic from a deleted topic of the same name
 * @param positions not empty, not negative, and not modified after construction
 * @param timeline the history to which the positions belong
 * @param timePositions stand for start times that the append times were not seen to have passed.
 *     They belong to every timeline. Only those above 0 at which a key is are kept, the latest
 *     first.
 */
public record TopicCursor(
    long topicId,
    int topicNameHash,
    IntervalMap<Long> positions,
    Timeline timeline,
    List<Long> timePositions) {
  public static final int MAX_SLICE_COUNT = 1 << 16;

  /** Slices are equal to within 2^-12 of their size, which keeps their boundaries short. */
  private static final int SLICE_PRECISION_BITS = 12;

  public TopicCursor {
    if (positions.isEmpty()) {
      throw new IllegalArgumentException("positions must not be empty");
    }
    timePositions =
        timePositions.isEmpty() ? List.of() : normalizeTimePositions(timePositions, positions);
  }

  public TopicCursor(
      long topicId, int topicNameHash, IntervalMap<Long> positions, Timeline timeline) {
    this(topicId, topicNameHash, positions, timeline, /* timePositions= */ List.of());
  }

  public static int hashTopicName(String topicName) {
    return (int) Hashes.hashKey(topicName.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the key slice. */
  public IntervalSet getIntervals() {
    return positions.findIntervals(position -> true);
  }

  /** Returns 0 if there are no {@link #timePositions}. */
  public long getLatestTimePosition() {
    return timePositions.isEmpty() ? 0 : timePositions.get(0);
  }

  /** Returns the keys that have not advanced from one of the {@link #timePositions}. */
  public IntervalSet getKeysAtTime() {
    return positions.findIntervals(Set.copyOf(timePositions)::contains);
  }

  /** Sets {@link #timePositions} for a cursor whose keys are all at one start time. */
  public TopicCursor markAsTime() {
    return new TopicCursor(
        topicId,
        topicNameHash,
        positions,
        timeline,
        List.of(PositionMaps.findMinPosition(positions)));
  }

  public TopicCursor withPositions(IntervalMap<Long> newPositions) {
    return new TopicCursor(topicId, topicNameHash, newPositions, timeline, timePositions);
  }

  /**
   * Returns the cursor that has consumed the same records of timeline {@code target}, or this one
   * if it is later or diverges.
   */
  public TopicCursor rebaseOnto(Timeline target) {
    return timeline.divergesFrom(target) ? this : forceRebaseOnto(target);
  }

  /**
   * As {@link #rebaseOnto}, for the end of a read. A position that falls into a lost run stays
   * above that of a cursor, so the read reaches the loss even if its cursor has fallen too.
   */
  public IntervalMap<Long> rebaseEndOnto(Timeline target) {
    IntervalMap<Long> rebased = rebaseOnto(target).positions;
    if (!target.hasHistoryId()) {
      return rebased;
    }
    IntervalMap<Long> ends = new IntervalMap<>(rebased);
    for (IntervalMap.Entry<Long> end : rebased.getEntries()) {
      positions.getEntries(end.interval()).stream()
          .filter(original -> original.value() > end.value())
          .forEach(original -> ends.put(original.interval(), end.value() + 1));
    }
    return ends;
  }

  /** As {@link #rebaseOnto}, but also if a restore has erased a fork, as in release 0.2.0. */
  public TopicCursor forceRebaseOnto(Timeline target) {
    if (!target.hasHistoryId() && target.isPrefixOf(timeline)) {
      return this;
    }
    IntervalMap<Long> rebased = new IntervalMap<>(target.rebasePositions(positions, timeline));
    Set<Long> times = Set.copyOf(timePositions);
    positions.getEntries().stream()
        .filter(entry -> times.contains(entry.value()))
        .forEach(entry -> rebased.put(entry.interval(), entry.value()));
    return new TopicCursor(topicId, topicNameHash, rebased, target, timePositions);
  }

  /** Returns false if only the cluster can tell which of the two timelines was abandoned. */
  public boolean hasComparableTimeline(TopicCursor other) {
    if (timeline.hasHistoryId() || other.timeline.hasHistoryId()) {
      return timeline.equals(other.timeline);
    }
    return timeline.mayPrecede(other.timeline) || other.timeline.mayPrecede(timeline);
  }

  /**
   * Restricts this cursor to disjoint key slices of nearly equal size, in hash order. The
   * boundaries depend only on this cursor's key slice and {@code sliceCount}, not on positions.
   */
  public List<TopicCursor> split(int sliceCount) {
    IntervalSet intervals = getIntervals();
    // The key is the count of the cursor's hashes below the value.
    NavigableMap<BigInteger, Long> firstHashesByRank = new TreeMap<>();
    BigInteger hashCount = BigInteger.ZERO;
    for (HashInterval interval : intervals) {
      firstHashesByRank.put(hashCount, interval.first());
      hashCount = hashCount.add(countHashes(interval));
    }
    int maxSliceCount = hashCount.min(BigInteger.valueOf(MAX_SLICE_COUNT)).intValueExact();
    if (sliceCount < 1 || sliceCount > maxSliceCount) {
      throw new IllegalArgumentException(
          "sliceCount must be from 1 to " + maxSliceCount + ", but is " + sliceCount);
    }
    BigInteger divisor = BigInteger.valueOf(sliceCount);
    int zeroBitCount =
        Math.max(0, hashCount.divide(divisor).bitLength() - SLICE_PRECISION_BITS - 2);
    List<TopicCursor> slices = new ArrayList<>();
    long first = 0;
    for (int i = 1; i < sliceCount; i++) {
      BigInteger rank = hashCount.multiply(BigInteger.valueOf(i)).divide(divisor);
      BigInteger roundedRank = rank.shiftRight(zeroBitCount).shiftLeft(zeroBitCount);
      Map.Entry<BigInteger, Long> start = firstHashesByRank.floorEntry(roundedRank);
      long next = start.getValue() + roundedRank.subtract(start.getKey()).longValue();
      slices.add(restrictTo(new HashInterval(first, next - 1)));
      first = next;
    }
    slices.add(restrictTo(new HashInterval(first, -1)));
    return slices;
  }

  /**
   * Returns the pointwise maximum over both key slices, in the later timeline. {@code other} must
   * have the same topic and a comparable timeline.
   */
  public TopicCursor merge(TopicCursor other) {
    if (other.topicId != topicId) {
      throw new IllegalArgumentException(
          String.format("topic IDs %016x and %016x differ", topicId, other.topicId));
    }
    Timeline later = timeline.mayPrecede(other.timeline) ? other.timeline : timeline;
    return new TopicCursor(
        topicId,
        topicNameHash,
        PositionMaps.mergePositions(rebaseOnto(later).positions, other.rebaseOnto(later).positions),
        later,
        Stream.concat(timePositions.stream(), other.timePositions.stream()).toList());
  }

  private static List<Long> normalizeTimePositions(
      List<Long> times, IntervalMap<Long> positionMap) {
    Set<Long> linePositions =
        positionMap.getEntries().stream().map(IntervalMap.Entry::value).collect(Collectors.toSet());
    return times.stream()
        .filter(time -> time != 0 && linePositions.contains(time))
        .distinct()
        .sorted(Comparator.reverseOrder())
        .toList();
  }

  private TopicCursor restrictTo(HashInterval interval) {
    return withPositions(PositionMaps.restrictPositions(positions, IntervalSet.of(interval)));
  }

  private static BigInteger countHashes(HashInterval interval) {
    return new BigInteger(Long.toUnsignedString(interval.last() - interval.first()))
        .add(BigInteger.ONE);
  }
}
