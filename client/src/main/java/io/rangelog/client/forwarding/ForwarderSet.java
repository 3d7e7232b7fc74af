package io.rangelog.client.forwarding;

import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One client's forwarder and standby among the brokers of one ingress group. */
final class ForwarderSet {
  /** Lets the standby answer, and a client that was itself paused read the forwarder's echo. */
  private static final long CONFIRMATION_DELAY_NANOS = 60_000_000;

  /** A standby must be this much faster, so that a general overload moves no client. */
  private static final int MIN_SPEEDUP = 4;

  // A change of forwarder holds records for two round trips, so it needs a clear gain.
  private static final double MIN_GAIN_FACTOR = 1.2;
  private static final long MIN_GAIN_NANOS = 2_000_000;

  /**
   * The mean wait before a move that halves the cost. Smaller gains wait longer, so that the
   * estimates reflect the moves of other clients.
   */
  private static final int MEAN_REBALANCE_TICK_COUNT = 24;

  private final ForwarderLinks links;
  private final EventLoop loop;
  private final List<String> addresses;
  private final Predicate<String> isUsable;
  private final UnaryOperator<String> findRack;
  private @Nullable ForwarderLink active;
  private @Nullable ForwarderLink standby;

  /**
   * Creates a group that has no link until {@link #getOrConnectForwarder} is called.
   *
   * @param isUsable tests whether a broker is believed to run
   */
  ForwarderSet(
      ForwarderLinks links,
      EventLoop loop,
      List<String> addresses,
      Predicate<String> isUsable,
      UnaryOperator<String> findRack) {
    this.findRack = findRack;
    this.links = links;
    this.loop = loop;
    this.addresses = addresses;
    this.isUsable = isUsable;
  }

  List<String> getAddresses() {
    return addresses;
  }

  /** Returns the link for new channels, or null if no member is usable. */
  @Nullable ForwarderLink getOrConnectForwarder() {
    if (active == null || active.isClosed()) {
      active = standby != null && !standby.isClosed() ? standby : connectRandomMember("");
      standby = null;
      connectStandby();
    }
    return active;
  }

  boolean isForwarder(ForwarderLink link) {
    return link == active;
  }

  /** Returns 0 while the group has no forwarder that has reported its clients. */
  int getForwarderClientCount() {
    return active == null || active.isClosed() ? 0 : active.getForwarderClientCount();
  }

  /** Returns 0 while the group has no forwarder with an estimate. */
  long getForwarderCostNanos() {
    return active != null && active.hasDelayEstimate() ? active.getCostNanos() : 0;
  }

  /**
   * Leaves a silent forwarder within 310 ms plus two flush intervals, and a slow one gradually.
   *
   * @param meanCostNanos the mean cost of the client's forwarders in all groups
   */
  void onTick(long meanCostNanos) {
    if (active == null || active.isClosed()) {
      return;
    }
    connectStandby();
    if (standby == null || !standby.isOpen()) {
      return;
    }
    if (isFarSlower(active, standby)) {
      standby.sendProbeIfIdle(0);
      loop.schedule(
          CONFIRMATION_DELAY_NANOS + standby.getEchoes().getRoundTripNanos(),
          this::failOverIfConfirmed);
    } else if (active.hasDelayEstimate() && standby.hasDelayEstimate() && !standby.isEchoLate()) {
      rebalanceLinks(active, standby, meanCostNanos);
    }
  }

  /** Draws another standby, so that the forwarder is eventually compared with every member. */
  void replaceStandby() {
    if (active != null && !active.isClosed() && !active.isEchoLate()) {
      standby = null;
      connectStandby();
    }
  }

  private static boolean isFarSlower(ForwarderLink link, ForwarderLink alternative) {
    return link.isEchoLate()
        && link.getEchoWaitNanos() > MIN_SPEEDUP * estimateStandbyDelayNanos(alternative);
  }

  /** A standby has few samples, so its smoothed delay lags behind a rise of the general load. */
  private static long estimateStandbyDelayNanos(ForwarderLink link) {
    return Math.max(link.estimateDelayNanos(), link.getEchoes().getRoundTripNanos());
  }

  private void failOverIfConfirmed() {
    if (active != null
        && standby != null
        && standby.isOpen()
        && !standby.getEchoes().isAwaitingEcho()
        && isFarSlower(active, standby)) {
      active.fail("no response for " + active.getEchoWaitNanos() / 1_000_000 + " ms");
    }
  }

  /** Moves forwarding work from slow or crowded brokers to others, a few clients at a time. */
  private void rebalanceLinks(ForwarderLink from, ForwarderLink to, long meanCostNanos) {
    long standbyCostNanos = Math.max(to.getCostNanos(), to.getEchoes().getRoundTripNanos());
    if (drawMove(from.getCostNanos(), standbyCostNanos)) {
      active = to;
      standby = from;
      connectStandby();
    } else if (!isClearGain(from.getCostNanos(), standbyCostNanos)
        && drawMove(from.getCostNanos(), meanCostNanos)) {
      replaceStandby();
    }
  }

  private boolean drawMove(long costNanos, long lowerCostNanos) {
    return isClearGain(costNanos, lowerCostNanos)
        && loop.getRandom().nextDouble(MEAN_REBALANCE_TICK_COUNT) * lowerCostNanos
            < costNanos - lowerCostNanos;
  }

  private static boolean isClearGain(long costNanos, long lowerCostNanos) {
    return costNanos - MIN_GAIN_NANOS > lowerCostNanos * MIN_GAIN_FACTOR;
  }

  private void connectStandby() {
    if (active == null) {
      return;
    }
    if (standby == null || standby.isClosed()) {
      standby = connectRandomMember(active.getAddress());
    }
    if (standby != null) {
      active.setStandby(standby);
    }
  }

  /** Prefers another rack than that of {@code excludedAddress}, since a rack may fail at once. */
  private @Nullable ForwarderLink connectRandomMember(String excludedAddress) {
    List<String> candidates =
        addresses.stream()
            .filter(address -> !address.equals(excludedAddress) && isUsable.test(address))
            .toList();
    String excludedRack = findRack.apply(excludedAddress);
    List<String> remoteCandidates =
        candidates.stream()
            .filter(address -> !findRack.apply(address).equals(excludedRack))
            .toList();
    candidates = remoteCandidates.isEmpty() ? candidates : remoteCandidates;
    return candidates.isEmpty()
        ? null
        : links.getOrConnect(candidates.get(loop.getRandom().nextInt(candidates.size())));
  }
}
