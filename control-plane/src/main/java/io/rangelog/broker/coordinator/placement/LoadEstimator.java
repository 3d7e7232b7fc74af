package io.rangelog.broker.coordinator.placement;

import io.rangelog.broker.cluster.LoadUnits;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Range;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.policy.RangeLoad;
import io.rangelog.broker.policy.ScalingConfig;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the load of one topic's ranges from its leaders' reports. A range without reports
 * decays to zero and then takes no memory. Estimates follow splits and merges when they are next
 * used: children divide their parent's evenly, and a merged range adds its parents'.
 */
final class LoadEstimator {
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double NEGLIGIBLE_RECORDS_PER_SECOND = 0.01;

  /** The next report is due after one duration. Decaying before that would give a sawtooth. */
  private static final double HOLD_DURATIONS = 1.5;

  /** A larger record counts as several, so that ranges of few large records split too. */
  private static final double MAX_LOAD_PER_RECORD = 16;

  /** Rates in records per second, as of {@code timeNanos}. */
  private record Estimate(
      HashInterval interval,
      double rate,
      double hottestKeyRate,
      double peakRate,
      double loadFactor,
      long timeNanos,
      long holdUntilNanos) {
    Estimate halve(HashInterval half) {
      return new Estimate(
          half, rate / 2, hottestKeyRate / 2, peakRate / 2, loadFactor, timeNanos, holdUntilNanos);
    }

    Estimate add(Estimate other) {
      return new Estimate(
          interval,
          rate + other.rate,
          hottestKeyRate + other.hottestKeyRate,
          peakRate + other.peakRate,
          other.rate > rate ? other.loadFactor : loadFactor,
          timeNanos,
          Math.max(holdUntilNanos, other.holdUntilNanos));
    }
  }

  private record Sample(long recordCount, long hottestKeyRecordCount) {
    Sample add(Sample other) {
      return new Sample(
          recordCount + other.recordCount,
          Math.max(hottestKeyRecordCount, other.hottestKeyRecordCount));
    }
  }

  private final ScalingConfig config;
  private final TreeMap<Long, Estimate> estimatesByFirst = new TreeMap<>(Long::compareUnsigned);
  private long backlogNanos = Long.MIN_VALUE;

  LoadEstimator(ScalingConfig config) {
    this.config = config;
  }

  boolean isIdle() {
    return estimatesByFirst.isEmpty();
  }

  /** Returns whether a leader has reported a backlog after {@code minNanos}. */
  boolean hadBacklog(long minNanos) {
    return backlogNanos > minNanos;
  }

  void addReport(Topic topic, LeaderStatus.Load load, long nowNanos) {
    if (load.getHadBacklog()) {
      backlogNanos = nowNanos;
    }
    long durationNanos = load.getDurationNanos();
    int rangeCount = load.getRangeFirstsCount();
    if (durationNanos <= 0
        || load.getRecordCountsCount() != rangeCount
        || load.getHottestKeyRecordCountsCount() != rangeCount) {
      return;
    }
    // The leader's ranges are ahead of the metadata's while a split is being sealed.
    Map<HashInterval, Sample> samples = new LinkedHashMap<>();
    for (int i = 0; i < rangeCount; i++) {
      samples.merge(
          topic.getRangeAt(load.getRangeFirsts(i)).interval(),
          new Sample(load.getRecordCounts(i), load.getHottestKeyRecordCounts(i)),
          Sample::add);
    }
    double oldWeight = computeDecay(durationNanos, config.rateTimeConstantNanos());
    long recordCount = samples.values().stream().mapToLong(Sample::recordCount).sum();
    double loadPerRecord =
        LoadUnits.computeLoad(recordCount, load.getSizeBytes()) / Math.max(1, recordCount);
    double loadFactor = Math.clamp(loadPerRecord, 1, MAX_LOAD_PER_RECORD);
    double ratePerRecord =
        (1 - oldWeight) * NANOS_PER_SECOND / durationNanos * loadPerRecord / loadFactor;
    long holdUntilNanos =
        nowNanos
            + Math.min((long) (HOLD_DURATIONS * durationNanos), config.rateTimeConstantNanos());
    samples.forEach(
        (interval, sample) -> {
          Estimate old = computeEstimate(interval, nowNanos);
          double rate = old.rate * oldWeight + sample.recordCount * ratePerRecord;
          double hottestKeyRate =
              old.hottestKeyRate * oldWeight + sample.hottestKeyRecordCount * ratePerRecord;
          estimatesByFirst.put(
              interval.first(),
              new Estimate(
                  interval,
                  rate,
                  hottestKeyRate,
                  Math.max(old.peakRate, rate),
                  rate == 0
                      ? loadFactor
                      : loadFactor + (old.loadFactor - loadFactor) * old.rate * oldWeight / rate,
                  nowNanos,
                  holdUntilNanos));
        });
  }

  private RangeLoad getLoad(HashInterval range, OpenStream owner, long nowNanos) {
    return convertEstimate(computeEstimate(range, nowNanos), owner);
  }

  /**
   * Appends what {@link #getLoad} returns for each of {@code ranges}, which are in hash order. It
   * walks the estimates beside them, and searches only for a range that was split or merged.
   */
  void addLoads(List<Range> ranges, OpenStream owner, long nowNanos, List<RangeLoad> loads) {
    if (ranges.isEmpty()) {
      return;
    }
    long first = ranges.getFirst().interval().first();
    long floor = Objects.requireNonNullElse(estimatesByFirst.floorKey(first), first);
    ArrayDeque<Estimate> estimates =
        new ArrayDeque<>(
            estimatesByFirst
                .subMap(floor, true, ranges.getLast().interval().last(), true)
                .values());
    for (Range range : ranges) {
      HashInterval interval = range.interval();
      while (!estimates.isEmpty()
          && Long.compareUnsigned(estimates.getFirst().interval.last(), interval.first()) < 0) {
        estimates.removeFirst();
      }
      Estimate next = estimates.peekFirst();
      if (next == null || !next.interval.overlaps(interval)) {
        loads.add(new RangeLoad(interval, owner.getStreamId(), owner.getLeaderId(), 0, 0, 0, 1));
      } else if (next.interval.equals(interval)) {
        loads.add(convertEstimate(decayEstimate(next, nowNanos), owner));
      } else {
        loads.add(getLoad(interval, owner, nowNanos));
      }
    }
  }

  /** Also drops a negligible estimate. */
  private RangeLoad convertEstimate(Estimate estimate, OpenStream owner) {
    if (estimate.peakRate < NEGLIGIBLE_RECORDS_PER_SECOND) {
      estimatesByFirst.remove(estimate.interval.first());
    }
    return new RangeLoad(
        estimate.interval,
        owner.getStreamId(),
        owner.getLeaderId(),
        estimate.rate,
        estimate.hottestKeyRate,
        estimate.peakRate,
        estimate.loadFactor);
  }

  /** Leaves at most one stored estimate that overlaps {@code range}, for exactly that interval. */
  private Estimate computeEstimate(HashInterval range, long nowNanos) {
    Estimate enclosing = findEnclosing(range);
    while (enclosing != null && !enclosing.interval.equals(range)) {
      Estimate lower = enclosing.halve(enclosing.interval.getLowerHalf());
      Estimate upper = enclosing.halve(enclosing.interval.getUpperHalf());
      estimatesByFirst.put(lower.interval.first(), lower);
      estimatesByFirst.put(upper.interval.first(), upper);
      enclosing = lower.interval.contains(range) ? lower : upper;
    }
    if (enclosing != null) {
      return decayEstimate(enclosing, nowNanos);
    }
    Estimate sum = new Estimate(range, 0, 0, 0, 1, nowNanos, nowNanos);
    NavigableMap<Long, Estimate> parts =
        estimatesByFirst.subMap(range.first(), true, range.last(), true);
    if (!parts.isEmpty()) {
      for (Estimate part : parts.values()) {
        sum = sum.add(decayEstimate(part, nowNanos));
      }
      parts.clear();
      estimatesByFirst.put(range.first(), sum);
    }
    return sum;
  }

  private @Nullable Estimate findEnclosing(HashInterval range) {
    Map.Entry<Long, Estimate> floor = estimatesByFirst.floorEntry(range.first());
    return floor != null && floor.getValue().interval.contains(range) ? floor.getValue() : null;
  }

  private Estimate decayEstimate(Estimate estimate, long nowNanos) {
    double rateFactor =
        computeDecay(nowNanos - estimate.holdUntilNanos, config.rateTimeConstantNanos());
    double peakFactor = computeDecay(nowNanos - estimate.timeNanos, config.peakTimeConstantNanos());
    return new Estimate(
        estimate.interval,
        estimate.rate * rateFactor,
        estimate.hottestKeyRate * rateFactor,
        Math.max(estimate.peakRate * peakFactor, estimate.rate * rateFactor),
        estimate.loadFactor,
        nowNanos,
        estimate.holdUntilNanos);
  }

  /** StrictMath gives the same result on every JVM, which the replay of a simulation needs. */
  private static double computeDecay(long durationNanos, long timeConstantNanos) {
    return durationNanos <= 0 ? 1 : StrictMath.exp(-(double) durationNanos / timeConstantNanos);
  }
}
