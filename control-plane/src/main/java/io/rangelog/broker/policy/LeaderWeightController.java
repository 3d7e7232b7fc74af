package io.rangelog.broker.policy;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.cluster.BrokerUtilization;
import io.rangelog.broker.policy.SaturationRule.Verdict;
import io.rangelog.runtime.Backoff;
import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets one broker's leader weight, so that it delays records little more than its peers. It runs on
 * that broker: only there are its load and its utilization known for the same second, and all
 * coordinators then act on one decision (journal/utilization.md).
 *
 * <p>The weight falls at once to what the broker can carry. A relieved broker looks healthy whether
 * or not its cause has gone, so the weight rises only in steps, and later after each relapse.
 */
public final class LeaderWeightController {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWeightController.class);

  /** Up to this utilization, moving load gains no latency. */
  private static final int MIN_TARGET_PERCENT = 40;

  /** Healthy machines have up to this multiple of the median queueing delay. */
  private static final double TOLERATED_DELAY_RATIO = 3;

  /** Bounds what a pause, and the backlog after it, can add to the evidence. */
  private static final double MAX_DELAY_RATIO = 12;

  /** Reached after 3 s at the maximum ratio, after 9 s at 6 and after 27 s at 4. */
  private static final double REQUIRED_EXCESS_SECONDS = 27;

  // A broker that stays above this ratio for this long is not only slow, but fails to keep up.
  private static final double SEVERE_DELAY_RATIO = 8;
  private static final double MIN_SEVERE_SECONDS = 2.5;

  /** The brokers that took over this one's keys have this long to work off their backlog. */
  private static final long REVIEW_DELAY_NANOS = SECONDS.toNanos(8);

  private static final double SAMPLE_SECONDS = 0.5;

  private static final int STEP_PERCENT = 25;
  private static final int MIN_CHANGE_PERCENT = STEP_PERCENT / 2;
  private static final long STEP_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** A broker without streams gives no evidence of its speed, so it waits this much longer. */
  private static final int EXCLUSION_DELAY_FACTOR = 6;

  /** The state before this broker gave up its keys, and when to compare the outcome with it. */
  private record Review(long dueNanos, int weightPercent, long saturatedPeerCount) {}

  private final EventLoop loop;
  private final Backoff increaseBackoff;
  private final SaturationRule saturationRule = new SaturationRule();
  private List<BrokerLoad> peerLoads = List.of();
  private List<BrokerLoad> busyLoads = List.of();
  private int weightPercent = 100;

  /** The integral of the delay ratio above the tolerated one. It never falls below 0. */
  private double excessSeconds;

  private double severeSeconds;

  private long increaseNanos;
  private long nextSheddingNanos = Long.MIN_VALUE;
  private long increaseDelayNanos;
  private @Nullable Review review;

  public LeaderWeightController(EventLoop loop) {
    this.loop = loop;
    this.increaseBackoff = new Backoff(loop, 2 * STEP_INTERVAL_NANOS, MINUTES.toNanos(5));
  }

  /** Takes the gossiped loads of the other live brokers. */
  public void setPeerLoads(List<BrokerLoad> loads) {
    peerLoads = loads;
  }

  /**
   * Takes this broker's latest load, twice a second, and returns it with the weight. {@code
   * hasBacklog} is whether records wait for their admission or commit.
   */
  public BrokerLoad addLeaderWeight(BrokerLoad load, boolean hasBacklog) {
    busyLoads =
        Stream.concat(Stream.of(load), peerLoads.stream())
            .filter(each -> each.replicatedBytesPerSecond() > 0)
            .toList();
    int percent = load.utilization().percent();

    int targetPercent = computeTargetPercent();
    boolean arePeersSaturated = targetPercent >= BrokerUtilization.SATURATED_PERCENT;
    double delayRatio =
        load.replicatedBytesPerSecond() == 0 || arePeersSaturated
            ? 0
            : Math.min(MAX_DELAY_RATIO, computeDelay(percent) / computeDelay(targetPercent));
    severeSeconds = delayRatio >= SEVERE_DELAY_RATIO ? severeSeconds + SAMPLE_SECONDS : 0;
    excessSeconds =
        Math.max(0, excessSeconds + (delayRatio - TOLERATED_DELAY_RATIO) * SAMPLE_SECONDS);
    // Saturated peers need even a slow broker's help.
    boolean isNeeded = increaseDelayNanos > 0 && arePeersSaturated;
    Verdict verdict = saturationRule.addSample(load, hasBacklog && severeSeconds > 0, peerLoads);
    if (verdict != Verdict.KEEP
        && weightPercent > 0
        && loop.getMonotonicNanos() >= nextSheddingNanos) {
      if (verdict == Verdict.SHED_SPECULATIVELY) {
        review =
            new Review(
                loop.getMonotonicNanos() + REVIEW_DELAY_NANOS,
                weightPercent,
                countSaturatedPeers());
      }
      excessSeconds = 0;
      lowerWeight(0, percent, targetPercent);
    } else if (review != null && loop.getMonotonicNanos() >= review.dueNanos()) {
      if (hasSaturationMoved(review)) {
        setWeight(review.weightPercent(), percent, targetPercent);
        nextSheddingNanos = increaseNanos;
        increaseDelayNanos = 0;
      }
      review = null;
    } else if (excessSeconds >= REQUIRED_EXCESS_SECONDS) {
      excessSeconds = 0;
      decreaseWeight(load, percent, targetPercent);
    } else if (weightPercent < 100
        && excessSeconds == 0
        && !load.isLinkSaturated()
        && (loop.getMonotonicNanos() >= increaseNanos || isNeeded)) {
      increaseWeight(load, percent, targetPercent);
    }
    return load.withUtilization(new BrokerUtilization(percent, weightPercent));
  }

  /** Returns the queueing delay at a utilization, in units of that at 50%. */
  private static double computeDelay(int percent) {
    return (double) percent / Math.max(1, 100 - percent);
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
        severeSeconds >= MIN_SEVERE_SECONDS
                && computeShare(load, BrokerLoad::ledRecordsPerSecond)
                    <= SaturationRule.MAX_BALANCED_SHARE
            ? 0
            : Math.max(supportedPercent, Math.max(STEP_PERCENT, weightPercent / 2));
    if (newPercent < weightPercent - MIN_CHANGE_PERCENT) {
      lowerWeight(newPercent, percent, targetPercent);
    }
  }

  /** If so, the load was too much for any broker, and this one is needed. */
  private boolean hasSaturationMoved(Review before) {
    return countSaturatedPeers() > before.saturatedPeerCount();
  }

  private long countSaturatedPeers() {
    return peerLoads.stream().filter(BrokerLoad::mayBeSaturated).count();
  }

  private void lowerWeight(int newPercent, int percent, int targetPercent) {
    setWeight(newPercent, percent, targetPercent);
    if (increaseDelayNanos == 0) {
      increaseDelayNanos = increaseBackoff.computeNextDelayNanos();
    }
    increaseNanos =
        loop.getMonotonicNanos()
            + increaseDelayNanos * (newPercent == 0 ? EXCLUSION_DELAY_FACTOR : 1);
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
