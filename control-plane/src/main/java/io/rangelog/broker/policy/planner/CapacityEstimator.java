package io.rangelog.broker.policy.planner;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rangelog.broker.policy.MoveCost;
import io.rangelog.broker.proto.BrokerReport;
import io.rangelog.protocol.proto.Placement.Resource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Estimates the brokers' capacities and demands from their reports. A broker's capacity is the work
 * that it carries while records wait for one of its own resources. Its utilization is no measure of
 * that capacity, because most CPU time is a fixed cost of sockets and wake-ups.
 *
 * <p>It counts as saturated only once that delay has added up to the {@link MoveCost}.
 *
 * <p>A relieved broker looks healthy whether or not the cause has gone. Its estimate therefore
 * rises only after a hold, which doubles with each relapse.
 */
public final class CapacityEstimator {
  /** Reports are 500 ms apart, so a pause or a burst of a second is no saturation. */
  private static final int SATURATED_SAMPLE_COUNT = 3;

  private static final long MAX_SAMPLE_AGE_NANOS = MILLISECONDS.toNanos(2250);

  // Records wait if their delay is this multiple of the median broker's, within these bounds.
  private static final double WAIT_DELAY_FACTOR = 3;
  private static final long MIN_WAIT_NANOS = MILLISECONDS.toNanos(50);
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(250);

  // Tasks that keep waiting this much longer for the CPU than the median broker's delay records
  // too, even if batches keep up with the load. Healthy machines differ by a factor of up to 6.
  private static final double OUTLIER_DELAY_FACTOR = 8;
  private static final int MIN_OUTLIER_PERCENT = 90;

  private static final double REPORT_INTERVAL_SECONDS = 0.5;
  private static final long NOISE_WINDOW_NANOS = MINUTES.toNanos(2);

  /** In seconds squared. A burst of 2 s that lowers no throughput stays below it. */
  private static final double MIN_REQUIRED_EXCESS = 0.3;

  /** Demand includes the rate that would end the backlog in this time. */
  private static final double DRAIN_NANOS = 5e9;

  // In seconds of delay per second. They bound the error when moved keys bring their backlog.
  private static final double MIN_DELAY_GROWTH = -2;
  private static final double MAX_DELAY_GROWTH = 0.75;

  /**
   * The noise of a delay rises with its length. Above this delay, its growth is a moving average
   * whose time constant is proportional to the delay.
   */
  private static final double MAX_UNSMOOTHED_DELAY_NANOS = 2.5e9;

  /** A handoff or a pause lowers the work for a moment, so an estimate falls more slowly. */
  private static final double LOWER_SAMPLE_WEIGHT = 0.15;

  private static final double HIGHER_SAMPLE_WEIGHT = 0.3;
  private static final double UTILIZATION_SAMPLE_WEIGHT = 0.1;

  /** While others are saturated, a broker that keeps up is offered this multiple of its work. */
  private static final double PROBE_FACTOR = 1.1;

  /** Two time constants of the ranges' moving averages. */
  private static final long DISTORTION_NANOS = SECONDS.toNanos(6);

  private static final long MIN_HOLD_NANOS = SECONDS.toNanos(20);
  private static final long MAX_HOLD_NANOS = MINUTES.toNanos(8);
  private static final double RISE_PER_NANO = 0.03e-9;

  private static final double CLEARLY_LOWER_FRACTION = 0.85;

  /**
   * A CPU has not recovered while its tasks wait this many times as long as the median broker's.
   */
  private static final double TYPICAL_DELAY_FACTOR = 1.5;

  /** A capacity of this multiple of the busiest broker's work limits nothing, and is dropped. */
  private static final double UNLIMITED_FACTOR = 3;

  private record Sample(long timeNanos, BrokerReport report) {}

  /**
   * From the medians of the brokers that have reported.
   *
   * @param noisyCount the brokers whose saturation has ended within the noise window
   */
  private record Peers(
      long waitNanos,
      long slowCommitNanos,
      double utilizationPercent,
      double busyPercent,
      long noisyCount) {}

  private static final class BrokerState {
    final long incarnation;
    final List<Sample> samples = new ArrayList<>();
    double utilizationPercent;
    double busyPercent;
    double accumulatedExcess;
    double delayGrowth;
    boolean isWaiting;
    boolean hasNewSample;
    double capacity = BrokerCondition.UNMEASURED;
    Resource bottleneck = Resource.NONE;
    boolean isSaturated;
    boolean hasRisen;
    long saturatedNanos;
    long holdNanos = MIN_HOLD_NANOS;

    BrokerState(long incarnation, long nowNanos) {
      this.incarnation = incarnation;
      saturatedNanos = nowNanos - NOISE_WINDOW_NANOS;
    }

    boolean wasRelievedLately(long nowNanos) {
      return !isSaturated && nowNanos - saturatedNanos < NOISE_WINDOW_NANOS;
    }

    /** The first of three samples may predate a change, so only the last two count. */
    double computeMean(ToDoubleFunction<BrokerReport> getValue) {
      return samples.reversed().stream()
          .limit(SATURATED_SAMPLE_COUNT - 1)
          .map(Sample::report)
          .mapToDouble(getValue)
          .average()
          .orElse(0);
    }
  }

  private final Map<Integer, BrokerState> statesByBrokerId = new TreeMap<>();
  private DecayingPeak maxWork = DecayingPeak.ZERO;
  private long updatedNanos;

  /** A restarted broker loses its estimate. An unknown one continues from its report's share. */
  public void addReport(int brokerId, long incarnation, BrokerReport report, long nowNanos) {
    BrokerState state = statesByBrokerId.get(brokerId);
    if (state == null || state.incarnation != incarnation) {
      state = new BrokerState(incarnation, nowNanos);
      statesByBrokerId.put(brokerId, state);
      state.utilizationPercent = report.getUtilizationPercent();
      state.busyPercent = report.getBusyPercent();
      if (report.getShare().getCapacity() > 0) {
        state.capacity = report.getShare().getCapacity();
        state.bottleneck = report.getShare().getBottleneck();
        state.saturatedNanos = nowNanos - DISTORTION_NANOS;
      }
    }
    if (state.samples.size() > SATURATED_SAMPLE_COUNT) {
      state.samples.removeFirst();
    }
    state.samples.add(new Sample(nowNanos, report));
    state.utilizationPercent +=
        UTILIZATION_SAMPLE_WEIGHT * (report.getUtilizationPercent() - state.utilizationPercent);
    state.busyPercent += UTILIZATION_SAMPLE_WEIGHT * (report.getBusyPercent() - state.busyPercent);
    double growthWeight =
        MAX_UNSMOOTHED_DELAY_NANOS
            / Math.max(MAX_UNSMOOTHED_DELAY_NANOS, (double) report.getDelayNanos());
    state.delayGrowth += growthWeight * (computeDelayGrowth(state.samples) - state.delayGrowth);
    state.hasNewSample = true;
  }

  /** Updates the estimates with the new reports, and returns them by broker ID. */
  public Map<Integer, BrokerCondition> updateConditions(BrokerLoads loads, long nowNanos) {
    for (BrokerState state : statesByBrokerId.values()) {
      state.samples.removeIf(sample -> nowNanos - sample.timeNanos > MAX_SAMPLE_AGE_NANOS);
    }
    for (int brokerId : statesByBrokerId.keySet()) {
      maxWork = maxWork.addSample(computeWork(brokerId, loads), nowNanos);
    }
    Peers peers = summarizePeers(nowNanos);
    statesByBrokerId.forEach(
        (id, state) -> measureCapacity(state, computeWork(id, loads), peers, nowNanos));
    boolean isAnySaturated = statesByBrokerId.values().stream().anyMatch(each -> each.isSaturated);
    Map<Integer, BrokerCondition> conditions = new TreeMap<>();
    statesByBrokerId.forEach(
        (brokerId, state) -> {
          if (state.isSaturated) {
            state.saturatedNanos = nowNanos;
          } else if (state.capacity != BrokerCondition.UNMEASURED) {
            // A follower behind a slow link may lag without any sign in its reports.
            double provenWork =
                state.bottleneck == Resource.LINK
                    ? state.computeMean(BrokerReport::getLedLoad)
                    : computeWork(brokerId, loads);
            state.capacity =
                Math.max(state.capacity, provenWork * (isAnySaturated ? PROBE_FACTOR : 1));
            raiseCapacity(state, computeWork(brokerId, loads), peers, nowNanos);
          }
          conditions.put(brokerId, createCondition(state, nowNanos));
        });
    updatedNanos = nowNanos;
    return conditions;
  }

  private void measureCapacity(BrokerState state, double work, Peers peers, long nowNanos) {
    boolean wasSaturated = state.isSaturated;
    long noisyPeerCount = peers.noisyCount - (state.wasRelievedLately(nowNanos) ? 1 : 0);
    double requiredExcess =
        Math.max(
            MIN_REQUIRED_EXCESS,
            MoveCost.computeRequiredExcess(statesByBrokerId.size(), noisyPeerCount));
    state.isWaiting =
        work > 0 && (hasLastingDelay(state.samples, peers) || isCpuOutlier(state, peers));
    accumulateExcess(state, peers);
    state.isSaturated =
        (work > 0 && hasSaturatedLink(state.samples))
            || (state.isWaiting && (wasSaturated || projectExcess(state, peers) >= requiredExcess));
    if (state.isSaturated && (state.hasNewSample || !wasSaturated)) {
      double weight = work < state.capacity ? LOWER_SAMPLE_WEIGHT : HIGHER_SAMPLE_WEIGHT;
      state.capacity = wasSaturated ? state.capacity + weight * (work - state.capacity) : work;
      Resource reported = findBottleneck(state.samples.getLast().report, peers);
      state.bottleneck = reported == Resource.NONE ? Resource.CPU : reported;
      if (state.hasRisen) {
        state.holdNanos = Math.min(MAX_HOLD_NANOS, 2 * state.holdNanos);
        state.hasRisen = false;
      }
    }
    state.hasNewSample = false;
  }

  private static void accumulateExcess(BrokerState state, Peers peers) {
    if (!state.hasNewSample || state.samples.isEmpty()) {
      return;
    }
    double seconds = (state.samples.getLast().report.getDelayNanos() - peers.waitNanos) / 1e9;
    state.accumulatedExcess =
        seconds < 0 && !state.isWaiting
            ? state.accumulatedExcess / 2
            : state.accumulatedExcess
                + REPORT_INTERVAL_SECONDS * Math.max(MoveCost.MIN_EXCESS_SECONDS, seconds);
  }

  /** Adds the excess that will accumulate before a move has taken effect. */
  private static double projectExcess(BrokerState state, Peers peers) {
    double seconds = PlanningRound.SETTLE_NANOS / 1e9;
    double excessSeconds = (state.computeMean(BrokerReport::getDelayNanos) - peers.waitNanos) / 1e9;
    return state.accumulatedExcess
        + seconds * Math.max(0, excessSeconds + computeDelayGrowth(state.samples) * seconds / 2);
  }

  /** A link's verdict has taken 1.5 s already. */
  private static boolean hasSaturatedLink(List<Sample> samples) {
    return !samples.isEmpty() && samples.getLast().report.getBottleneck() == Resource.LINK;
  }

  /** A delay without a bottleneck may be a client's own. */
  private static boolean hasLastingDelay(List<Sample> samples, Peers peers) {
    return samples.size() >= SATURATED_SAMPLE_COUNT
        && samples.reversed().stream()
            .limit(SATURATED_SAMPLE_COUNT)
            .map(Sample::report)
            .allMatch(
                report ->
                    findBottleneck(report, peers) != Resource.NONE
                        && report.getDelayNanos() >= peers.waitNanos);
  }

  /** Commits that are far slower than other leaders' wait for a disk, a follower or the network. */
  private static Resource findBottleneck(BrokerReport report, Peers peers) {
    return report.getBottleneck() == Resource.NONE
            && report.getCommitDelayNanos() >= peers.slowCommitNanos
        ? Resource.DISK
        : report.getBottleneck();
  }

  private static boolean isCpuOutlier(BrokerState state, Peers peers) {
    double percent =
        Math.min(state.utilizationPercent, state.computeMean(BrokerReport::getUtilizationPercent));
    return percent >= MIN_OUTLIER_PERCENT
        && computeRelativeDelay(percent)
            >= OUTLIER_DELAY_FACTOR * computeRelativeDelay(peers.utilizationPercent);
  }

  /** Returns the queueing delay at a utilization, in units of that at 50%. */
  private static double computeRelativeDelay(double percent) {
    return percent / Math.max(1, 100 - percent);
  }

  private void raiseCapacity(BrokerState state, double work, Peers peers, long nowNanos) {
    long healthyNanos = nowNanos - state.saturatedNanos;
    if (healthyNanos < state.holdNanos) {
      return;
    }
    long elapsedNanos = Math.min(nowNanos - updatedNanos, MAX_SAMPLE_AGE_NANOS);
    double trialCapacity = state.capacity * (1 + RISE_PER_NANO * elapsedNanos);
    double capacity =
        state.bottleneck == Resource.CPU
            ? computeCpuCapacity(state, work, peers, trialCapacity, healthyNanos)
            : trialCapacity;
    state.hasRisen |= capacity > state.capacity;
    state.capacity = capacity;
    if (capacity >= UNLIMITED_FACTOR * maxWork.value()) {
      state.capacity = BrokerCondition.UNMEASURED;
      state.bottleneck = Resource.NONE;
    }
  }

  /** A CPU shows its recovery, so the keys return in one move. */
  private static double computeCpuCapacity(
      BrokerState state, double work, Peers peers, double trialCapacity, long healthyNanos) {
    double busyPercent =
        Math.max(state.busyPercent, state.computeMean(BrokerReport::getBusyPercent));
    if (state.computeMean(BrokerReport::getLedLoad) == 0) {
      return 2 * busyPercent < 100 ? trialCapacity : state.capacity;
    }
    double maxDelay = TYPICAL_DELAY_FACTOR * computeRelativeDelay(peers.utilizationPercent);
    if (computeRelativeDelay(state.utilizationPercent) > Math.max(1, maxDelay)) {
      return state.capacity;
    }
    // Batches make more work cheaper per record, so this is a lower bound.
    double extrapolatedWork = 100 * work / busyPercent;
    if (busyPercent <= peers.busyPercent && 2 * busyPercent < 100) {
      return BrokerCondition.UNMEASURED;
    }
    if (busyPercent <= peers.busyPercent
        && CLEARLY_LOWER_FRACTION * extrapolatedWork > state.capacity) {
      return extrapolatedWork;
    }
    // Some loops are busy at any load, so after the longest hold only a trial can tell.
    return healthyNanos >= MAX_HOLD_NANOS ? trialCapacity : state.capacity;
  }

  private static BrokerCondition createCondition(BrokerState state, long nowNanos) {
    long delayNanos = (long) state.computeMean(BrokerReport::getDelayNanos);
    return new BrokerCondition(
        state.capacity,
        state.bottleneck,
        state.computeMean(BrokerReport::getLedLoad),
        (1 + delayNanos / DRAIN_NANOS) / (1 - state.delayGrowth),
        delayNanos,
        (int) state.utilizationPercent,
        (int) state.busyPercent,
        state.isWaiting,
        state.isSaturated,
        nowNanos - state.saturatedNanos < DISTORTION_NANOS);
  }

  /** The delay of a leader that appends half of what is offered grows by 0.5 s per second. */
  private static double computeDelayGrowth(List<Sample> samples) {
    if (samples.size() < SATURATED_SAMPLE_COUNT) {
      return 0;
    }
    Sample first = samples.get(samples.size() - SATURATED_SAMPLE_COUNT);
    Sample last = samples.getLast();
    double growth =
        (double) (last.report.getDelayNanos() - first.report.getDelayNanos())
            / Math.max(MAX_WAIT_NANOS, last.timeNanos - first.timeNanos);
    return Math.clamp(growth, MIN_DELAY_GROWTH, MAX_DELAY_GROWTH);
  }

  private double computeWork(int brokerId, BrokerLoads loads) {
    BrokerState state = statesByBrokerId.get(brokerId);
    return loads.getFollowerWork(brokerId)
        + (state == null ? 0 : state.computeMean(BrokerReport::getLedLoad));
  }

  private Peers summarizePeers(long nowNanos) {
    return new Peers(
        computeWaitNanos(computeMedian(state -> state.computeMean(BrokerReport::getDelayNanos))),
        computeWaitNanos(
            computeMedian(
                state -> state.computeMean(BrokerReport::getLedLoad) > 0,
                state -> state.computeMean(BrokerReport::getCommitDelayNanos))),
        computeMedian(state -> state.utilizationPercent),
        computeMedian(state -> state.busyPercent),
        statesByBrokerId.values().stream()
            .filter(each -> each.wasRelievedLately(nowNanos))
            .count());
  }

  private static long computeWaitNanos(double medianNanos) {
    return Math.clamp((long) (WAIT_DELAY_FACTOR * medianNanos), MIN_WAIT_NANOS, MAX_WAIT_NANOS);
  }

  private double computeMedian(ToDoubleFunction<BrokerState> getValue) {
    return computeMedian(_ -> true, getValue);
  }

  private double computeMedian(
      Predicate<BrokerState> filter, ToDoubleFunction<BrokerState> getValue) {
    double[] values =
        statesByBrokerId.values().stream()
            .filter(state -> !state.samples.isEmpty() && filter.test(state))
            .mapToDouble(getValue)
            .sorted()
            .toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
