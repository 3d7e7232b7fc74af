package io.rangelog.protocol.version;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's feature version, as far as one broker knows. It never falls, and is thread-safe.
 * Brokers learn of a finalization at different times, so it decides only what this broker writes,
 * and never what it accepts from a peer or a disk.
 */
public final class FeatureGate {
  private final FeatureVersion supportedVersion;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable FeatureVersion version;

  /** Only a simulated broker of the previous release supports less than the newest version. */
  public FeatureGate(FeatureVersion supportedVersion) {
    this.supportedVersion = supportedVersion;
  }

  /** Returns the gate of a cluster that is known to have {@code version}. */
  public static FeatureGate createAt(FeatureVersion version) {
    FeatureGate gate = new FeatureGate(FeatureVersion.NEWEST);
    gate.raiseVersion(version);
    return gate;
  }

  public FeatureVersion getSupportedVersion() {
    return supportedVersion;
  }

  /**
   * Returns whether the broker has read its membership from its disk, or has joined a cluster. That
   * precedes the start of its data plane and of its Raft members.
   */
  public boolean isKnown() {
    return version != null;
  }

  /** Returns the oldest version until {@link #isKnown}. */
  public FeatureVersion getVersion() {
    return Objects.requireNonNullElse(version, FeatureVersion.OLDEST);
  }

  /** A result of true implies that no broker of an older release is or can become a member. */
  public boolean isEnabled(FeatureVersion requiredVersion) {
    return getVersion().isAtLeast(requiredVersion);
  }

  /** Returns the lowest wire version on which this broker exchanges frames with a peer. */
  public int getMinPeerWireVersion() {
    return getVersion().getWireVersion();
  }

  /** Runs {@code listener} on the control loop whenever the version becomes known or rises. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /** Only the control loop calls this. */
  public void raiseVersion(FeatureVersion newVersion) {
    if (!isKnown() || !isEnabled(newVersion)) {
      version = newVersion;
      listeners.forEach(Runnable::run);
    }
  }
}
