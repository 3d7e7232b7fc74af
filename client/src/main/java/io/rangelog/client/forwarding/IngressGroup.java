package io.rangelog.client.forwarding;

import io.rangelog.runtime.EventLoop;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One client's forwarder and standby among the brokers of one ingress group. */
final class IngressGroup {
  /** Lets the standby answer, and a client that was itself paused read the forwarder's echo. */
  private static final long CONFIRMATION_DELAY_NANOS = 60_000_000;

  /** A standby must be this much faster, so that a general overload moves no client. */
  private static final int MIN_SPEEDUP = 4;

  // A change of forwarder holds records for two round trips, so it needs a clear gain.
  private static final double MIN_GAIN_FACTOR = 1.4;
  private static final long MIN_GAIN_NANOS = 2_000_000;

  /** Spreads the moves over 10 s, so that the estimates reflect the earlier ones. */
  private static final int MEAN_REBALANCE_TICK_COUNT = 80;

  private final ForwarderLinks links;
  private final EventLoop loop;
  private final List<String> addresses;
  private final Predicate<String> isUsable;
  private @Nullable ForwarderLink active;
  private @Nullable ForwarderLink standby;

  /**
   * Creates a group that has no link until {@link #getOrConnectForwarder} is called.
   *
   * @param isUsable tests whether a broker is believed to run
   */
  IngressGroup(
      ForwarderLinks links, EventLoop loop, List<String> addresses, Predicate<String> isUsable) {
    this.links = links;
    this.loop = loop;
    this.addresses = addresses;
    this.isUsable = isUsable;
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

  /** Returns 0 while the group has no forwarder that has reported its clients. */
  int getForwarderClientCount() {
    return active == null || active.isClosed() ? 0 : active.getForwarderClientCount();
  }

  /** Leaves a silent forwarder within 310 ms plus two flush intervals. */
  void onTick() {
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
    } else if (shouldRebalance(active, standby)) {
      ForwarderLink previous = active;
      active = standby;
      standby = previous;
      connectStandby();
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
  private boolean shouldRebalance(ForwarderLink from, ForwarderLink to) {
    return from.hasDelayEstimate()
        && to.hasDelayEstimate()
        && !to.isEchoLate()
        && from.estimateDelayNanos() - MIN_GAIN_NANOS
            > estimateStandbyDelayNanos(to) * MIN_GAIN_FACTOR
        && loop.getRandom().nextInt(MEAN_REBALANCE_TICK_COUNT) == 0;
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

  private @Nullable ForwarderLink connectRandomMember(String excludedAddress) {
    List<String> candidates =
        addresses.stream()
            .filter(address -> !address.equals(excludedAddress) && isUsable.test(address))
            .toList();
    return candidates.isEmpty()
        ? null
        : links.getOrConnect(candidates.get(loop.getRandom().nextInt(candidates.size())));
  }
}
