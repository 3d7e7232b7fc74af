package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.MembershipException;
import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.FormedCluster;
import io.rangelog.broker.cluster.proto.LocalMembership;
import io.rangelog.broker.cluster.proto.RegistryPosition;
import io.rangelog.protocol.ClusterIds;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.storage.StateLog;
import java.util.ArrayList;
import java.util.List;

/**
 * The broker's durable membership: its IDs and its cache of the cluster state. Changes stay in
 * memory until {@link #startWriting}.
 */
public final class MembershipStore {
  private static final String LOG_NAME = "cluster-membership";

  /** The membership at the last start. Without one, no other file of the directory can be used. */
  private static final String COPY_LOG_NAME = "membership-copy";

  private static final int FORMAT_VERSION = getFormatVersion(FeatureVersion.NEWEST);

  private final LocalBroker local;
  private final StateLog log;
  private final StateLog copyLog;
  private final RegistryWatermark watermark;
  private ClusterView initialView = ClusterView.EMPTY;
  private ClusterView view = ClusterView.EMPTY;
  private ClusterView durableView = ClusterView.EMPTY;
  private volatile boolean durable;
  private volatile boolean hasRestoredAnonymousProducers;
  private boolean writable;
  private boolean writing;

  /**
   * Recovers the membership, and sets the disk ID and cluster of {@code local}.
   *
   * @throws MembershipException if the data directory belongs to another broker ID
   */
  public MembershipStore(LocalBroker local) {
    this.local = local;
    this.log = local.getStorage().openStateLog(LOG_NAME, local.getLoop());
    this.watermark = new RegistryWatermark(local.getStorage().getPersistentMemory());
    this.copyLog = local.getStorage().openStateLog(COPY_LOG_NAME, local.getLoop());
    List<byte[]> entries = new ArrayList<>(copyLog.takeRecoveredEntries());
    entries.addAll(log.takeRecoveredEntries());
    if (!entries.isEmpty()) {
      recover(Messages.parse(LocalMembership.parser(), entries.getLast()));
    }
  }

  /** A release refuses to start on the format of a later one. */
  public static int getFormatVersion(FeatureVersion version) {
    return switch (version) {
      case V0_2 -> 1;
      case V0_3 -> 2;
      case V0_4 -> 3;
      case V0_5 -> 4;
    };
  }

  private void recover(LocalMembership membership) {
    if (membership.getFormatVersion() < 1 || membership.getFormatVersion() > FORMAT_VERSION) {
      throw new MembershipException(
          "the data directory has membership format %d, but this broker reads only formats 1 to %d"
              .formatted(membership.getFormatVersion(), FORMAT_VERSION));
    }
    if (membership.getBrokerId() != local.getBrokerId()) {
      throw new MembershipException(
          "the data directory belongs to broker ID %d, but this broker is configured with ID %d"
              .formatted(membership.getBrokerId(), local.getBrokerId()));
    }
    if (membership.getStorageDiskId() == local.getStorage().getDiskId()) {
      local.setDiskId(membership.getDiskId());
    }
    raiseFeatureVersion(FeatureVersion.fromNumber(membership.getFeatureVersion()));
    adoptCluster(membership.getCluster());
    markDurable(view);
  }

  public ClusterView getView() {
    return view;
  }

  /** Returns version 1 of the state. */
  public ClusterView getInitialView() {
    return initialView;
  }

  public RegistryWatermark getWatermark() {
    return watermark;
  }

  /** Returns the version that the data directory holds, and that the watermark has reached. */
  public long getDurableVersion() {
    return durableView.getVersion();
  }

  /**
   * Returns whether the previous release would refuse the data directory for a pending
   * finalization.
   */
  public boolean isDurablyPrepared() {
    return view.equals(durableView) && isPrepared();
  }

  /** A broker never confirms the finalization of a later release than its own. */
  private boolean isPrepared() {
    return view.isUpgradePrepared()
        && view.getState().getPreparedFeatureVersion()
            <= local.getFeatures().getSupportedVersion().getNumber();
  }

  public RegistryPosition getDurablePosition() {
    return durableView.getPosition();
  }

  /** The root group's leader is below the watermark only if the whole cluster was restored. */
  public void onRootLeaderVersion(long version) {
    watermark.lowerVersion(Math.max(version, getDurableVersion()));
  }

  public boolean hasCluster() {
    return view.getClusterId() != 0;
  }

  /** Returns whether the broker still belongs to its cluster after a crash. */
  public boolean isDurable() {
    return durable;
  }

  /** Returns the cluster's ID once the membership is durable. Any thread may call this. */
  public long getDurableClusterId() {
    return durable ? initialView.getClusterId() : ClusterIds.NONE;
  }

  /** Any thread may call this. */
  public boolean hasRestoredAnonymousProducers() {
    return hasRestoredAnonymousProducers;
  }

  public FormedCluster getCluster() {
    return FormedCluster.newBuilder()
        .setInitialState(initialView.getState())
        .setState(view.getState())
        .build();
  }

  public void adoptCluster(FormedCluster cluster) {
    if (hasCluster()) {
      throw new IllegalStateException("the broker already has cluster ID " + view.getClusterId());
    }
    long clusterId = cluster.getState().getClusterId();
    if (!local.getConfig().allowsCluster(clusterId)) {
      throw new MembershipException(
          "the data directory belongs to cluster %s, but this broker is configured with cluster-id %s"
              .formatted(
                  ClusterIds.formatId(clusterId),
                  ClusterIds.formatId(local.getConfig().clusterId())));
    }
    initialView = new ClusterView(cluster.getInitialState());
    setState(cluster.getState());
  }

  /** Caches {@code state} and returns true if it is a newer version of this cluster's state. */
  public boolean offerState(ClusterState state) {
    if (!hasCluster()
        || state.getClusterId() != view.getClusterId()
        || (state.getVersion() <= view.getVersion() && !restoresPreparation(state))) {
      return false;
    }
    replaceState(state);
    return true;
  }

  /** A decommissioned broker of the previous release passes a state on without its new fields. */
  private boolean restoresPreparation(ClusterState state) {
    return state.getPreparedFeatureVersion() != 0
        && state.toBuilder().clearPreparedFeatureVersion().build().equals(view.getState());
  }

  /** Caches {@code state}, whatever its version. */
  void replaceState(ClusterState state) {
    setState(state);
    writeNewerState();
  }

  /** Writes the membership, and from then on each newer state. */
  public void startWriting(Runnable onDurable) {
    writable = true;
    copyLog.replace(List.of(encodeMembership()), () -> {});
    write(onDurable);
  }

  private void markDurable(ClusterView writtenView) {
    durableView = writtenView;
    durable = true;
  }

  private void setState(ClusterState state) {
    view = new ClusterView(state);
    hasRestoredAnonymousProducers = state.getRestoredAnonymousProducers();
    local.setCluster(state.getClusterId(), view.getRestoreId(), state.getVersion());
    raiseFeatureVersion(view.getFeatureVersion());
  }

  /**
   * Raises the broker's version to at least the previous release's. No broker can tell a stop of
   * all brokers from a rolling upgrade, so that step needs the operator's assertion.
   */
  private void raiseFeatureVersion(FeatureVersion version) {
    FeatureGate features = local.getFeatures();
    boolean isTooOld =
        features.getSupportedVersion() == FeatureVersion.NEWEST
            && !features.isEnabled(FeatureVersion.PREVIOUS)
            && !version.isAtLeast(FeatureVersion.PREVIOUS);
    if (isTooOld && !local.getConfig().offlineUpgrade()) {
      throw new MembershipException(
          ("the cluster has feature version %s, but release %s needs %s. Keep the data directory."
                  + " Either return to release %3$s and run 'rangelog cluster finalize-upgrade', or"
                  + " stop all brokers of earlier releases and start each with --offline-upgrade, which cannot be undone")
              .formatted(
                  version.getRelease(),
                  FeatureVersion.NEWEST.getRelease(),
                  FeatureVersion.PREVIOUS.getRelease()));
    }
    features.raiseVersion(isTooOld ? FeatureVersion.PREVIOUS : version);
  }

  private void writeNewerState() {
    if (writable && !writing && !view.equals(durableView)) {
      write(() -> {});
    }
  }

  private void write(Runnable onDurable) {
    writing = true;
    ClusterView writtenView = view;
    log.replace(
        List.of(encodeMembership()),
        () -> {
          watermark.raise(writtenView);
          watermark.sync(() -> local.getLoop().execute(() -> finishWrite(writtenView, onDurable)));
        });
  }

  private byte[] encodeMembership() {
    FeatureVersion version = local.getFeatures().getVersion();
    FeatureVersion preparedVersion =
        isPrepared()
            ? FeatureVersion.fromNumber(view.getState().getPreparedFeatureVersion())
            : version;
    return LocalMembership.newBuilder()
        .setFormatVersion(getFormatVersion(FeatureVersion.selectNewer(version, preparedVersion)))
        .setFeatureVersion(version.getNumber())
        .setBrokerId(local.getBrokerId())
        .setStorageDiskId(local.getStorage().getDiskId())
        .setDiskId(local.getDiskId())
        .setCluster(getCluster())
        .build()
        .toByteArray();
  }

  private void finishWrite(ClusterView writtenView, Runnable onDurable) {
    writing = false;
    markDurable(writtenView);
    onDurable.run();
    writeNewerState();
  }
}
