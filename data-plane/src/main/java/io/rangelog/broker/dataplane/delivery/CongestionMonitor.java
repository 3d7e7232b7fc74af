package io.rangelog.broker.dataplane.delivery;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.BrokerLoad;
import io.rangelog.broker.dataplane.common.DataPlaneConfig;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Decides when a broker redirects its consumers because its machine is congested. Deliveries are
 * most of a busy broker's packets and bytes, and any replica can serve them, so they are the
 * cheapest work to move. The evidence is the queueing delay of the broker's own commits, which
 * rises whether its CPU or its network is the limit (journal/congested-brokers.md).
 */
public final class CongestionMonitor {
  /** A broker with this much queueing tells its peers that it has no room for their consumers. */
  private static final long MIN_REPORTED_DELAY_NANOS = 30_000_000;

  /** The gap to the reported delay keeps brokers of similar load from exchanging consumers. */
  private static final long MIN_CONGESTED_DELAY_NANOS = 2 * MIN_REPORTED_DELAY_NANOS;

  /** The delay is the median of this many ticks, so a pause or one lost packet does not count. */
  private static final int WINDOW_TICK_COUNT = 9;

  /** Each change of the report is urgent gossip. */
  private static final int REPORT_TICK_COUNT = 30;

  /** Peers whose delay rose at the same time have reported that by then. */
  private static final int MIN_CONGESTED_TICK_COUNT = 12;

  private final int brokerId;
  private final Queue<Long> delaysNanos = new ArrayDeque<>();
  private volatile int remainingReportTickCount;
  private int congestedTickCount;
  private boolean hasPeerWithoutDelay;

  public CongestionMonitor(int brokerId) {
    this.brokerId = brokerId;
  }

  /** Consumers go to the other members of the broker's replica sets, if it is in any. */
  public void setBrokers(List<BrokerInfo> brokers) {
    hasPeerWithoutDelay =
        brokers.stream()
            .filter(peer -> peer.getBrokerId() != brokerId && peer.alive())
            .filter(
                peer ->
                    peer.replicaSets().getSetsOfBroker(brokerId).isEmpty()
                        || peer.replicaSets().areInOneSet(brokerId, peer.getBrokerId()))
            .map(BrokerInfo::load)
            // The commits of a broker that leads nothing say nothing about it.
            .anyMatch(load -> load.ledStreamCount() > 0 && !load.checks().getHasDelayedCommits());
  }

  /** Returns what the broker gossips. Any thread may call this. */
  public boolean hasDelayedCommits() {
    return remainingReportTickCount > 0;
  }

  /**
   * Must be called every {@link DataPlaneConfig#TICK_NANOS}. Returns whether consumers should
   * leave.
   *
   * @param queueingNanos by how much the wait of the oldest uncommitted block exceeds the duration
   *     of an unhindered commit
   */
  public boolean onTick(long queueingNanos, BrokerLoad load) {
    delaysNanos.add(queueingNanos);
    if (delaysNanos.size() > WINDOW_TICK_COUNT) {
      delaysNanos.remove();
    }
    remainingReportTickCount =
        isMedianAtLeast(MIN_REPORTED_DELAY_NANOS)
            ? REPORT_TICK_COUNT
            : Math.max(0, remainingReportTickCount - 1);
    congestedTickCount = isMedianAtLeast(MIN_CONGESTED_DELAY_NANOS) ? congestedTickCount + 1 : 0;
    // If replication is most of the work, only the planner can help.
    return congestedTickCount >= MIN_CONGESTED_TICK_COUNT
        && hasPeerWithoutDelay
        && load.deliveredBytesPerSecond() > load.replicatedBytesPerSecond();
  }

  private boolean isMedianAtLeast(long limitNanos) {
    return 2 * delaysNanos.stream().filter(nanos -> nanos >= limitNanos).count()
        > WINDOW_TICK_COUNT;
  }
}
