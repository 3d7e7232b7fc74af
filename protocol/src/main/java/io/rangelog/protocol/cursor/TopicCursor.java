package io.rangelog.protocol.cursor;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.Hashes;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A step function from key hashes of one topic to positions: every record at or below it is
 * consumed. Hashes without a position are outside the cursor's key slice.
 *
 * @param topicNameHash distinguishes another topic from a deleted topic of the same name
 * @param positions not empty, not negative, and not modified after construction
 * @param timeline the history to which the positions belong
 * @param timePosition stands for a start time that the append times were not seen to have passed.
 *     It belongs to every timeline, and is 0 if no key is at such a position.
 */
public record TopicCursor(
    long topicId,
    int topicNameHash,
    IntervalMap<Long> positions,
    Timeline timeline,
    long timePosition) {
  public static final int MAX_SLICE_COUNT = 1 << 16;

  /** Slices are equal to within 2^-12 of their size, which keeps their boundaries short. */
  private static final int SLICE_PRECISION_BITS = 12;

  public TopicCursor {
    if (positions.isEmpty()) {
      throw new IllegalArgumentException("positions must not be empty");
    }
    if (timePosition != 0 && findKeysAt(positions, timePosition).isEmpty()) {
      timePosition = 0;
    }
  }

  public TopicCursor(
      long topicId, int topicNameHash, IntervalMap<Long> positions, Timeline timeline) {
    this(topicId, topicNameHash, positions, timeline, /* timePosition= */ 0);
  }

  public static int hashTopicName(String topicName) {
    return (int) Hashes.hashKey(topicName.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the key slice. */
  public IntervalSet getIntervals() {
    return positions.findIntervals(position -> true);
  }

  /** Returns the keys that have not advanced from {@link #timePosition}. */
  public IntervalSet getKeysAtTime() {
    return timePosition == 0 ? IntervalSet.EMPTY : findKeysAt(positions, timePosition);
  }

  /** Sets {@link #timePosition} for a cursor whose keys are all at one start time. */
  public TopicCursor markAsTime() {
    return new TopicCursor(
        topicId, topicNameHash, positions, timeline, PositionLines.findMinPosition(positions));
  }

  public TopicCursor withPositions(IntervalMap<Long> newPositions) {
    return new TopicCursor(topicId, topicNameHash, newPositions, timeline, timePosition);
  }

  /** Returns the cursor that has consumed the same records of timeline {@code target}. */
  public TopicCursor rebaseOnto(Timeline target) {
    if (target.isPrefixOf(timeline)) {
      return this;
    }
    IntervalMap<Long> rebased = new IntervalMap<>(target.rebaseLine(positions, timeline));
    rebased.put(getKeysAtTime(), timePosition);
    return new TopicCursor(topicId, topicNameHash, rebased, target, timePosition);
  }

  /** Returns false if only the cluster can tell which of the two timelines was abandoned. */
  public boolean hasComparableTimeline(TopicCursor other) {
    return timeline.mayPrecede(other.timeline) || other.timeline.mayPrecede(timeline);
  }

  /**
   * Restricts this cursor to disjoint key slices of nearly equal size, in hash order. The
   * boundaries depend only on this cursor's key slice and {@code sliceCount}, not on positions.
   */
  public List<TopicCursor> split(int sliceCount) {
    IntervalSet intervals = getIntervals();
    BigInteger hashCount = BigInteger.ZERO;
    for (HashInterval interval : intervals) {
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
      long next = findHash(intervals, rank.shiftRight(zeroBitCount).shiftLeft(zeroBitCount));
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
        PositionLines.mergeLines(rebaseOnto(later).positions, other.rebaseOnto(later).positions),
        later,
        Math.max(timePosition, other.timePosition));
  }

  private static IntervalSet findKeysAt(IntervalMap<Long> line, long expectedPosition) {
    return line.findIntervals(position -> position == expectedPosition);
  }

  private TopicCursor restrictTo(HashInterval interval) {
    return withPositions(PositionLines.restrictLine(positions, IntervalSet.of(interval)));
  }

  /** Returns the member of {@code intervals} that has {@code rank} members below it. */
  private static long findHash(IntervalSet intervals, BigInteger rank) {
    BigInteger remaining = rank;
    for (HashInterval interval : intervals) {
      if (remaining.compareTo(countHashes(interval)) < 0) {
        return interval.first() + remaining.longValue();
      }
      remaining = remaining.subtract(countHashes(interval));
    }
    throw new IllegalStateException("rank " + rank + " is outside " + intervals);
  }

  private static BigInteger countHashes(HashInterval interval) {
    return new BigInteger(Long.toUnsignedString(interval.last() - interval.first()))
        .add(BigInteger.ONE);
  }
}
