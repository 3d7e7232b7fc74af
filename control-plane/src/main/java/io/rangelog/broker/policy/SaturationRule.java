package io.rangelog.broker.policy;

import io.rangelog.broker.cluster.BrokerLoad;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/**
 * Decides when a broker whose records wait for its CPU or its link gives up its keys at once
 * (journal/saturated-leaders.md). That helps only if the broker is the cause, and not its load.
 */
final class SaturationRule {
  /** Samples are 500 ms apart. A link's verdict has already taken three checks. */
  private static final int REQUIRED_CPU_SAMPLES = 3;

  /** A data loop at this utilization has no reserve left, even if no record waits long yet. */
  private static final int MIN_PERCENT_WITHOUT_BACKLOG = 92;

  /** The autoscaler has this long to divide a load that has grown. */
  private static final int TRIAL_SAMPLES = 20;

  /** An episode of saturation ends after this many samples without any. */
  private static final int CALM_SAMPLES = 20;

  /** A broker that leads more than this multiple of a rate may be saturated by the difference. */
  static final double MAX_BALANCED_SHARE = 1.3;

  /** A broker that still leads this fraction of its earlier rate builds up no large backlog. */
  private static final double MIN_SUSTAINED_RATE_FRACTION = 0.8;

  /** Outlasts a collection, a burst of compilation or a copy of producer state. */
  private static final int MAX_BURST_SAMPLES = 10;

  /** What the broker should do with its keys. */
  enum Verdict {
    KEEP,
    /** A peer leads as much without saturation. */
    SHED,
    /** Only a move can show whether another broker is faster. */
    SHED_SPECULATIVELY
  }

  /** The led rates of the last samples without saturation. */
  private final Deque<Long> unsaturatedRates = new ArrayDeque<>();

  /** The led rates of the present series of saturated samples. */
  private LongSummaryStatistics saturatedRates = new LongSummaryStatistics();

  private int backlogSampleCount;
  private int confirmedSampleCount;
  private int calmSampleCount;
  private long reducedPeerCount;

  /** Whether some broker has given up keys in this episode, so that no trial is left. */
  private boolean hasLoadMoved;

  /**
   * Takes one sample.
   *
   * @param hasBacklog whether records wait, while the data loop queues far longer than the peers'
   * @param peers the loads of the other live brokers
   */
  Verdict addSample(BrokerLoad load, boolean hasBacklog, List<BrokerLoad> peers) {
    recordPeerWeights(peers);
    backlogSampleCount =
        hasBacklog && load.utilization().isSaturated() ? backlogSampleCount + 1 : 0;
    if (!load.isLinkSaturated()
        && backlogSampleCount == 0
        && load.utilization().percent() < MIN_PERCENT_WITHOUT_BACKLOG) {
      recordCalmSample(load);
      return Verdict.KEEP;
    }
    calmSampleCount = 0;
    saturatedRates.accept(load.ledRecordsPerSecond());
    double rate = saturatedRates.getAverage() / MAX_BALANCED_SHARE;
    long calmRate = computeMedian(unsaturatedRates.stream());
    boolean isConfirmed = load.isLinkSaturated() || backlogSampleCount >= REQUIRED_CPU_SAMPLES;
    confirmedSampleCount = isConfirmed ? confirmedSampleCount + 1 : 0;
    boolean sustainsRate =
        calmRate > 0 && load.ledRecordsPerSecond() >= MIN_SUSTAINED_RATE_FRACTION * calmRate;
    boolean isUrgent = isConfirmed && (!sustainsRate || confirmedSampleCount > MAX_BURST_SAMPLES);
    boolean isTrialDue =
        (isUrgent && rate <= calmRate) || saturatedRates.getCount() >= TRIAL_SAMPLES;
    boolean hasFasterPeer = isUrgent && rate < computePeerRate(peers);
    if (!isInMinority(peers) || !(hasFasterPeer || (isTrialDue && !hasLoadMoved))) {
      return Verdict.KEEP;
    }
    hasLoadMoved = true;
    return hasFasterPeer ? Verdict.SHED : Verdict.SHED_SPECULATIVELY;
  }

  private void recordPeerWeights(List<BrokerLoad> peers) {
    long count =
        peers.stream().filter(peer -> peer.utilization().leaderWeightPercent() < 100).count();
    if (count > reducedPeerCount) {
      hasLoadMoved = true;
      calmSampleCount = 0;
    }
    reducedPeerCount = count;
  }

  private void recordCalmSample(BrokerLoad load) {
    saturatedRates = new LongSummaryStatistics();
    confirmedSampleCount = 0;
    if (load.mayBeSaturated()) {
      return;
    }
    calmSampleCount = Math.min(CALM_SAMPLES, calmSampleCount + 1);
    hasLoadMoved &= calmSampleCount < CALM_SAMPLES;
    unsaturatedRates.add(load.ledRecordsPerSecond());
    if (unsaturatedRates.size() > CALM_SAMPLES) {
      unsaturatedRates.remove();
    }
  }

  /** Returns whether this broker is saturated alone, or with at most a third of the busy ones. */
  private static boolean isInMinority(List<BrokerLoad> peers) {
    long busyCount = 1 + peers.stream().filter(peer -> peer.replicatedBytesPerSecond() > 0).count();
    long saturatedCount =
        1 + peers.stream().filter(peer -> peer.mayBeSaturated() || isShedding(peer)).count();
    return saturatedCount <= Math.max(1, busyCount / 3);
  }

  private static long computePeerRate(List<BrokerLoad> peers) {
    return computeMedian(
        peers.stream()
            .filter(peer -> peer.replicatedBytesPerSecond() > 0 && !peer.mayBeSaturated())
            .map(BrokerLoad::ledRecordsPerSecond));
  }

  /** Returns -1 if {@code rates} is empty. */
  private static long computeMedian(Stream<Long> rates) {
    List<Long> sorted = rates.sorted().toList();
    return sorted.isEmpty() ? -1 : sorted.get(sorted.size() / 2);
  }

  private static boolean isShedding(BrokerLoad load) {
    return load.utilization().leaderWeightPercent() == 0;
  }
}
