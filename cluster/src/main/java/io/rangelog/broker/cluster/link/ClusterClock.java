package io.rangelog.broker.cluster.link;

import static java.util.Objects.requireNonNull;

import io.rangelog.runtime.EventLoop;
import io.rangelog.runtime.LoopUsage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The median of this broker's wall clock and its peers'. A position never decreases, so one reading
 * of a clock that is ahead would set the append times of its keys for as long as it was ahead.
 *
 * <p>A peer's clock is known as a range of offsets from the local monotonic clock, and the local
 * wall clock is used unchanged while it lies within the median of those ranges. Of two middle
 * values, the earlier counts, but a single peer never outvotes the local clock. While fewer than
 * two peers run, the missing votes are the last samples of peers that are down, or else a peer's
 * median. The control loop updates the clock, and any loop may read it.
 */
public final class ClusterClock {
  /** With the local clock, this many peers outvote one wrong clock. */
  private static final int MIN_PEER_COUNT = 2;

  private static final long MAX_ROUND_TRIP_NANOS = 1_000_000_000;
  private static final long MAX_SKEW_NANOS = 500_000_000;
  private static final long MAX_SAMPLE_AGE_NANOS = 30_000_000_000L;
  public static final long START_TIMEOUT_NANOS = 1_500_000_000;

  /** Clocks drift apart by at most one part in this many, which is twice NTP's fastest slew. */
  private static final long DRIFT_DIVISOR = 1_000;

  private static final OffsetRange UNBOUNDED_OFFSETS =
      new OffsetRange(Long.MIN_VALUE, Long.MAX_VALUE);

  /** A peer's wall clock had {@code wallClockNanos} between the two monotonic times. */
  private record Sample(long wallClockNanos, long requestNanos, long responseNanos) {
    long computeMinOffsetNanos(long nowNanos) {
      return wallClockNanos - responseNanos - (nowNanos - responseNanos) / DRIFT_DIVISOR;
    }

    long computeMaxOffsetNanos(long nowNanos) {
      return wallClockNanos - requestNanos + (nowNanos - requestNanos) / DRIFT_DIVISOR;
    }

    boolean agreesWith(long offsetNanos, long nowNanos) {
      return offsetNanos >= computeMinOffsetNanos(nowNanos) - MAX_SKEW_NANOS
          && offsetNanos <= computeMaxOffsetNanos(nowNanos) + MAX_SKEW_NANOS;
    }
  }

  private record OffsetRange(long minNanos, long maxNanos) {}

  /** The least recent comes first. */
  private final LinkedHashMap<Integer, Sample> samplesByBrokerId = new LinkedHashMap<>();

  /** The latest median that a peer has reported. */
  private @Nullable Sample medianSample;

  private volatile OffsetRange offsets = UNBOUNDED_OFFSETS;
  private volatile long majorityMaxOffsetNanos = Long.MAX_VALUE;
  private volatile boolean hasOwnMedian;
  private volatile boolean starting;
  private long startNanos;
  private List<Integer> preferredIds = List.of();
  private boolean disputed;

  /** Returns Unix time. It may step in either direction. {@code loop} is the caller's. */
  public long getTimeNanos(EventLoop loop) {
    OffsetRange range = offsets;
    long monotonicNanos = loop.getMonotonicNanos();
    long wallClockNanos = loop.getWallClockNanos();
    return monotonicNanos
        + Math.clamp(wallClockNanos - monotonicNanos, range.minNanos, range.maxNanos);
  }

  /**
   * Returns the latest Unix time that no majority of the clocks is behind, or {@link
   * Long#MAX_VALUE} if the peers are too few to outvote the local clock.
   */
  public long getMaxTimeNanos(EventLoop loop) {
    long offsetNanos = majorityMaxOffsetNanos;
    return offsetNanos == Long.MAX_VALUE ? Long.MAX_VALUE : loop.getMonotonicNanos() + offsetNanos;
  }

  /** Returns the time for peers to adopt, or 0 if this broker has too few samples of its own. */
  public long getMedianTimeNanos(EventLoop loop) {
    return hasOwnMedian ? getTimeNanos(loop) : 0;
  }

  /** Returns whether the first samples, which could outvote the local clock, are still awaited. */
  public boolean isStarting() {
    return starting;
  }

  /** Returns {@code loop} with this clock as its wall clock. Only for tasks, not for sockets. */
  public EventLoop wrapLoop(EventLoop loop) {
    return new ClockLoop(loop);
  }

  /** Begins to wait for samples. */
  public void start(long nowNanos) {
    starting = true;
    startNanos = nowNanos;
  }

  /**
   * Takes the wall clock that a peer read between two local monotonic times.
   *
   * @param medianClockNanos the peer's {@link #getMedianTimeNanos} at that moment
   */
  public void addSample(
      int brokerId,
      long wallClockNanos,
      long medianClockNanos,
      long requestNanos,
      long responseNanos) {
    if (responseNanos - requestNanos <= MAX_ROUND_TRIP_NANOS) {
      if (medianClockNanos != 0) {
        medianSample = new Sample(medianClockNanos, requestNanos, responseNanos);
      }
      samplesByBrokerId.putLast(brokerId, new Sample(wallClockNanos, requestNanos, responseNanos));
    }
  }

  /** Forgets the clock of a broker that will not return. */
  public void removeSample(int brokerId) {
    samplesByBrokerId.remove(brokerId);
  }

  /** Sets the peers that alone vote once a majority of them has a sample. */
  public void setPreferredPeers(List<Integer> brokerIds) {
    preferredIds = brokerIds;
  }

  /** Returns whether a running peer's clock differed from the local one at the last update. */
  public boolean isDisputed() {
    return disputed;
  }

  /** Applies the samples, and their age. {@code isRunning} tests a peer's ID. */
  public void updateOffsets(EventLoop loop, IntPredicate isRunning) {
    long nowNanos = loop.getMonotonicNanos();
    removeOldSamples(nowNanos, isRunning);
    long localOffsetNanos = loop.getWallClockNanos() - nowNanos;
    disputed =
        samplesByBrokerId.entrySet().stream()
            .anyMatch(
                entry ->
                    isRunning.test(entry.getKey())
                        && !entry.getValue().agreesWith(localOffsetNanos, nowNanos));
    int sampleCount = samplesByBrokerId.size();
    boolean hasPreferredMajority =
        preferredIds.stream().filter(isRunning::test).filter(samplesByBrokerId::containsKey).count()
            > preferredIds.size() / 2;
    List<Sample> votes =
        selectVotes(
            id -> isRunning.test(id) && (!hasPreferredMajority || preferredIds.contains(id)));
    if (votes.size() >= MIN_PEER_COUNT) {
      long[] minOffsets =
          votes.stream()
              .mapToLong(sample -> sample.computeMinOffsetNanos(nowNanos))
              .sorted()
              .toArray();
      long[] maxOffsets =
          votes.stream()
              .mapToLong(sample -> sample.computeMaxOffsetNanos(nowNanos))
              .sorted()
              .toArray();
      majorityMaxOffsetNanos = maxOffsets[(votes.size() + 1) / 2];
      int middleIndex = votes.size() / 2;
      offsets = new OffsetRange(minOffsets[middleIndex - 1], maxOffsets[middleIndex]);
    } else {
      majorityMaxOffsetNanos = Long.MAX_VALUE;
      offsets = UNBOUNDED_OFFSETS;
    }
    hasOwnMedian = sampleCount >= MIN_PEER_COUNT;
    if ((sampleCount >= Math.min(MIN_PEER_COUNT, preferredIds.size())
            && (!disputed || hasPreferredMajority))
        || nowNanos - startNanos >= START_TIMEOUT_NANOS) {
      starting = false;
    }
  }

  /** Drops the samples of running peers that are no longer pinged, whose bounds only widen. */
  private void removeOldSamples(long nowNanos, IntPredicate isRunning) {
    for (int brokerId : List.copyOf(samplesByBrokerId.keySet())) {
      Sample sample = requireNonNull(samplesByBrokerId.get(brokerId));
      if (samplesByBrokerId.size() > MIN_PEER_COUNT
          && isRunning.test(brokerId)
          && nowNanos - sample.responseNanos() > MAX_SAMPLE_AGE_NANOS) {
        samplesByBrokerId.remove(brokerId);
      }
    }
  }

  /** A clock that can no longer be read only breaks a tie, so it never outvotes two that agree. */
  private List<Sample> selectVotes(IntPredicate hasFullVote) {
    List<Sample> votes = new ArrayList<>();
    List<Sample> tieBreakers = new ArrayList<>();
    samplesByBrokerId
        .reversed()
        .forEach(
            (brokerId, sample) -> (hasFullVote.test(brokerId) ? votes : tieBreakers).add(sample));
    if (medianSample != null) {
      tieBreakers.add(medianSample);
    }
    tieBreakers.stream().limit(Math.max(0, MIN_PEER_COUNT - votes.size())).forEach(votes::add);
    return votes;
  }

  private final class ClockLoop implements EventLoop {
    private final EventLoop loop;

    ClockLoop(EventLoop loop) {
      this.loop = loop;
    }

    @Override
    public long getMonotonicNanos() {
      return loop.getMonotonicNanos();
    }

    @Override
    public long getWallClockNanos() {
      return getTimeNanos(loop);
    }

    @Override
    public RandomGenerator getRandom() {
      return loop.getRandom();
    }

    @Override
    public RandomGenerator getSecureRandom() {
      return loop.getSecureRandom();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos, task);
    }

    @Override
    public LoopUsage getUsage() {
      return loop.getUsage();
    }
  }
}
