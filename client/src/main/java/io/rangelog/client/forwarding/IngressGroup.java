package io.rangelog.client.forwarding;

import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One client's forwarder and standby among the brokers of one ingress group. */
final class IngressGroup {
  /** A forwarder holds an echo for up to 50 ms. */
  static final long LATE_ECHO_NANOS = 100_000_000;

  /** A standby must be this much faster, so that a general overload moves no client. */
  private static final int MIN_SPEEDUP = 4;

  // A change of forwarder holds records for two round trips, so it needs a clear gain.
  private static final double MIN_GAIN_FACTOR = 1.4;
  private static final long MIN_GAIN_NANOS = 2_000_000;

  /** Spreads the moves over 10 s, so that the estimates reflect the earlier ones. */
  private static final int MEAN_REBALANCE_TICK_COUNT = 80;

  private final ForwarderLinks links;
  private final RandomGenerator random;
  private final List<String> addresses;
  private final Predicate<String> isUsable;
  private @Nullable ForwarderLink active;
  private @Nullable ForwarderLink standby;
  private boolean wasEchoLate;

  /**
   * Creates a group that has no link until {@link #getOrConnectForwarder} is called.
   *
   * @param isUsable tests whether a broker is believed to run
   */
  IngressGroup(
      ForwarderLinks links,
      RandomGenerator random,
      List<String> addresses,
      Predicate<String> isUsable) {
    this.links = links;
    this.random = random;
    this.addresses = addresses;
    this.isUsable = isUsable;
  }

  /** Returns the link for new channels, or null if no member is usable. */
  @Nullable ForwarderLink getOrConnectForwarder() {
    if (active == null || active.isClosed()) {
      active = standby != null && !standby.isClosed() ? standby : connectRandomMember("");
      standby = null;
      wasEchoLate = false;
      connectStandby();
    }
    return active;
  }

  /**
   * Probes the standby when an echo is late, and changes over if one is still late at the next
   * tick. That takes at most 350 ms, and a pause of the client itself never spans two ticks.
   */
  void onTick() {
    if (active == null || active.isClosed()) {
      return;
    }
    connectStandby();
    boolean isEchoLate = active.isEchoLate();
    if (isEchoLate && standby != null && standby.isOpen()) {
      if (wasEchoLate
          && !standby.getEchoes().isAwaitingEcho()
          && standby.getEchoes().getRoundTripNanos() * MIN_SPEEDUP < active.getEchoWaitNanos()) {
        active.fail("no response for " + active.getEchoWaitNanos() / 1_000_000 + " ms");
        return;
      }
      standby.sendProbeIfIdle(0);
    }
    wasEchoLate = isEchoLate;
    if (!isEchoLate && standby != null && shouldRebalance(active, standby)) {
      ForwarderLink previous = active;
      active = standby;
      standby = previous;
    }
  }

  /** Draws another standby, so that the forwarder is eventually compared with every member. */
  void replaceStandby() {
    if (active != null && !active.isClosed() && !active.isEchoLate()) {
      standby = null;
      connectStandby();
    }
  }

  /** Moves forwarding work from slow or crowded brokers to others, a few clients at a time. */
  private boolean shouldRebalance(ForwarderLink from, ForwarderLink to) {
    return from.hasDelayEstimate()
        && to.hasDelayEstimate()
        && !to.isEchoLate()
        && from.estimateDelayNanos() - MIN_GAIN_NANOS > to.estimateDelayNanos() * MIN_GAIN_FACTOR
        && random.nextInt(MEAN_REBALANCE_TICK_COUNT) == 0;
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
        : links.getOrConnect(candidates.get(random.nextInt(candidates.size())));
  }
}
