package io.rangelog.simulated;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The network state of a machine, which outlives its processes. */
final class SimulatedHost {
  private final String name;
  private final Set<String> blockedDestinations = new HashSet<>();
  private final Map<String, Uplink> pathsByDestination = new HashMap<>();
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

  /** Returns what limits the bandwidth to {@code destination}, or null. */
  @Nullable Uplink findUplink(SimulatedHost destination) {
    return pathsByDestination.getOrDefault(
        destination.name, uplink != null ? uplink : destination.downlink);
  }

  Map<String, Uplink> getPathsByDestination() {
    return pathsByDestination;
  }

  void setUplink(Uplink uplink) {
    this.uplink = uplink;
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
