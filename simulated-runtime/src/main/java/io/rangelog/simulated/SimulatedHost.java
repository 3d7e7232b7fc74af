package io.rangelog.simulated;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The network state of a machine, which outlives its processes. */
final class SimulatedHost {
  private final String name;
  private final Set<String> blockedDestinations = new HashSet<>();
  private @Nullable Uplink uplink;
  private @Nullable Uplink downlink;
  private long extraLatencyNanos;
  private boolean powered = true;

  SimulatedHost(String name) {
    this.name = name;
  }

  void setPowered(boolean powered) {
    this.powered = powered;
  }

  /** Returns null if the bandwidth is unlimited. */
  @Nullable Uplink getUplink() {
    return uplink;
  }

  void setUplink(Uplink uplink) {
    this.uplink = uplink;
  }

  /** Returns null if the incoming bandwidth is unlimited. */
  @Nullable Uplink getDownlink() {
    return downlink;
  }

  void setDownlink(Uplink downlink) {
    this.downlink = downlink;
  }

  long getExtraLatencyNanos() {
    return extraLatencyNanos;
  }

  void setExtraLatencyNanos(long latencyNanos) {
    extraLatencyNanos = latencyNanos;
  }

  Set<String> getBlockedDestinations() {
    return blockedDestinations;
  }

  boolean canReach(SimulatedHost destination) {
    return destination.powered
        && (blockedDestinations.isEmpty() || !blockedDestinations.contains(destination.name));
  }
}
