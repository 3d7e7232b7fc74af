package io.rangelog.broker.policy;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets one broker's leader weight, so that it is no more utilized than its peers. It runs on that
 * broker: only there are its load and its utilization known for the same second, and all
 * coordinators then act on one decision (journal/utilization.md).
 *
 * <p>The weight falls at once to what the broker can carry. A relieved broker looks healthy whether
 * or not its cause has gone, so the weight rises only in steps, and later after each relapse.
 */
public final class LeaderWeightController {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWeightController.class);

  /** Up to this utilization, moving load gains no latency. */
  private static final int MIN_TARGET_PERCENT = 40;

  private static final double OVERLOAD_FACTOR = 1.25;

  /** Spans three samples, since a pause and the backlog after it raise two. */
  private static final long CONFIRMATION_NANOS = SECONDS.toNanos(2);

  /** Short of saturation, single seconds vary more than machines do. This averages about 8 s. */
  private static final int SMOOTHING_DIVISOR = 16;

  private static final int STEP_PERCENT = 25;
  private static final int MIN_CHANGE_PERCENT = STEP_PERCENT / 2;
  private static final long STEP_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** A broker without streams gives no evidence of its speed, so it waits this much longer. */
  private static final int EXCLUSION_DELAY_FACTOR = 6;

  private final EventLoop loop;
  private final Backoff increaseBackoff;
  private List<BrokerLoad> busyLoads = List.of();
  private int weightPercent = 100;
  private double smoothedPercent;
  private int overloadPercent;
  private long overloadStartNanos;
  private long increaseNanos;
  private long increaseDelayNanos;

  public LeaderWeightController(EventLoop loop) {
    this.loop = loop;
    this.increaseBackoff = new Backoff(loop, 2 * STEP_INTERVAL_NANOS, MINUTES.toNanos(5));
  }

  /** Takes the gossiped loads of the live brokers, this one included. */
  public void setClusterLoads(List<BrokerLoad> loads) {
    busyLoads = loads.stream().filter(load -> load.replicatedBytesPerSecond() > 0).toList();
  }

  /** Takes this broker's latest load, twice a second, and returns it with the weight. */
  public BrokerLoad addLeaderWeight(BrokerLoad load) {
    long nowNanos = loop.getMonotonicNanos();
    int latestPercent = load.utilization().percent();
    smoothedPercent += (latestPercent - smoothedPercent) / SMOOTHING_DIVISOR;
    int percent =
        load.utilization().isSaturated()
            ? latestPercent
            : Math.min(latestPercent, (int) Math.round(smoothedPercent));
    int targetPercent = computeTargetPercent();
    if (percent <= OVERLOAD_FACTOR * targetPercent || load.replicatedBytesPerSecond() == 0) {
      overloadPercent = 0;
      // Saturated peers need even a slow broker's help.
      boolean isNeeded =
          increaseDelayNanos > 0 && targetPercent >= BrokerUtilization.SATURATED_PERCENT;
      if (weightPercent < 100 && (nowNanos >= increaseNanos || isNeeded)) {
        increaseWeight(load, Math.max(latestPercent, (int) smoothedPercent), targetPercent);
      }
    } else if (overloadPercent == 0) {
      overloadPercent = percent;
      overloadStartNanos = nowNanos;
    } else if (nowNanos - overloadStartNanos >= CONFIRMATION_NANOS) {
      decreaseWeight(load, (overloadPercent + percent) / 2, targetPercent);
      overloadPercent = 0;
    }
    return load.withUtilization(new BrokerUtilization(latestPercent, weightPercent));
  }

  /**
   * Returns the weight at which the utilization would be {@code targetPercent}. Leading is about
   * half of a mean broker's work, and following the other half. A broker that is busy only because
   * it leads more than the others therefore keeps its weight.
   */
  private int computeSupportedPercent(BrokerLoad load, int percent, int targetPercent) {
    double ledShare = computeShare(load, BrokerLoad::ledRecordsPerSecond);
    // The replicated bytes include the led ones, which are a third of them.
    double workShare =
        (ledShare + 3 * computeShare(load, BrokerLoad::replicatedBytesPerSecond)) / 4;
    return (int) (100 * (ledShare + 2 * workShare * (targetPercent - percent) / percent));
  }

  private void increaseWeight(BrokerLoad load, int percent, int targetPercent) {
    int newPercent = weightPercent + STEP_PERCENT;
    // The work of a nearly idle broker is too small to extrapolate from.
    if (2 * percent > targetPercent) {
      newPercent = Math.min(newPercent, computeSupportedPercent(load, percent, targetPercent));
    }
    increaseDelayNanos = 0;
    increaseNanos = loop.getMonotonicNanos() + STEP_INTERVAL_NANOS;
    if (newPercent >= 100 - MIN_CHANGE_PERCENT) {
      setWeight(100, percent, targetPercent);
    } else if (newPercent > weightPercent + MIN_CHANGE_PERCENT) {
      setWeight(newPercent, percent, targetPercent);
    }
  }

  private void decreaseWeight(BrokerLoad load, int percent, int targetPercent) {
    int supportedPercent = computeSupportedPercent(load, percent, targetPercent);
    int newPercent =
        supportedPercent < MIN_CHANGE_PERCENT && percent >= BrokerUtilization.SATURATED_PERCENT
            ? 0
            : Math.max(STEP_PERCENT, supportedPercent);
    if (newPercent < weightPercent - MIN_CHANGE_PERCENT) {
      setWeight(newPercent, percent, targetPercent);
      if (increaseDelayNanos == 0) {
        increaseDelayNanos = increaseBackoff.computeNextDelayNanos();
      }
      increaseNanos =
          loop.getMonotonicNanos()
              + increaseDelayNanos * (newPercent == 0 ? EXCLUSION_DELAY_FACTOR : 1);
    }
  }

  private double computeShare(BrokerLoad load, ToLongFunction<BrokerLoad> getRate) {
    double meanRate = busyLoads.stream().mapToLong(getRate).average().orElse(0);
    return meanRate == 0 ? 1 : getRate.applyAsLong(load) / meanRate;
  }

  private int computeTargetPercent() {
    int[] percents =
        busyLoads.stream().mapToInt(load -> load.utilization().percent()).sorted().toArray();
    return Math.max(MIN_TARGET_PERCENT, percents.length == 0 ? 0 : percents[percents.length / 2]);
  }

  private void setWeight(int newPercent, int utilizationPercent, int targetPercent) {
    LOG.info(
        "Leader weight changes from {}% to {}%, at a utilization of {}% and a target of {}%",
        weightPercent, newPercent, utilizationPercent, targetPercent);
    weightPercent = newPercent;
  }
}
