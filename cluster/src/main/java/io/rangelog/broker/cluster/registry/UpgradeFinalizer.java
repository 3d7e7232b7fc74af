package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.proto.ClusterState;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.version.FeatureVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the feature version, on the registry's leader, in two steps. A first version of the
 * registry is marked as prepared. Each broker stores that in a format on which the previous release
 * refuses to start, and then confirms it. The feature version rises only in the direct successor of
 * a version that all brokers have confirmed, so none of them can have rolled back. Any successor
 * without the mark permits rollbacks again.
 */
public final class UpgradeFinalizer {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeFinalizer.class);

  /** Below the time for which a broker waits for the answer to a forwarded request. */
  private static final long TIMEOUT_NANOS = 4_000_000_000L;

  private final LocalBroker local;
  private final Map<Long, Long> confirmedVersionsByDiskId = new HashMap<>();
  private final List<Consumer<ControlResponse>> responders = new ArrayList<>();
  private long deadlineNanos;

  public UpgradeFinalizer(LocalBroker local) {
    this.local = local;
  }

  /** Starts an attempt, or joins the running one. */
  public void addCall(Consumer<ControlResponse> responder) {
    if (responders.isEmpty()) {
      deadlineNanos = local.getUptimeNanos() + TIMEOUT_NANOS;
    }
    responders.add(responder);
  }

  public void onConfirmation(long diskId, long stateVersion) {
    confirmedVersionsByDiskId.merge(diskId, stateVersion, Math::max);
  }

  /** Lists the brokers that have yet to confirm the {@code committed} state. */
  public List<Registration> listUnconfirmedBrokers(ClusterState committed) {
    return FeatureRules.listRequiredBrokers(committed.getBrokersList(), local.getLosses()).stream()
        .filter(
            broker ->
                confirmedVersionsByDiskId.getOrDefault(broker.getDiskId(), 0L)
                    != committed.getVersion())
        .toList();
  }

  /**
   * Adds the next step to {@code next}, which has all other changes since {@code committed}, and
   * returns what must run once that is committed.
   */
  public List<Runnable> addNextStep(ClusterState committed, ClusterState.Builder next) {
    FeatureVersion targetVersion = local.getFeatures().getSupportedVersion();
    int target = targetVersion.getNumber();
    if (committed.getFeatureVersion() < FeatureVersion.PREVIOUS.getNumber()
        && local.getFeatures().isEnabled(FeatureVersion.PREVIOUS)) {
      // An offline upgrade has raised only the brokers' own versions.
      next.setFeatureVersion(FeatureVersion.PREVIOUS.getNumber());
    }
    boolean hasOtherChanges = !responders.isEmpty() && !next.build().equals(committed);
    next.clearPreparedFeatureVersion();
    if (responders.isEmpty()) {
      return List.of();
    }
    List<Integer> unconfirmedIds =
        listUnconfirmedBrokers(committed).stream()
            .map(broker -> broker.getEndpoint().getBrokerId())
            .toList();
    boolean isConfirmed =
        committed.getPreparedFeatureVersion() == target && unconfirmedIds.isEmpty();
    if (committed.getFeatureVersion() == target || (isConfirmed && !hasOtherChanges)) {
      LOG.info("Finalizing the upgrade to release {}", targetVersion.getRelease());
      next.setFeatureVersion(target);
      return finishCalls(
          ControlResponse.newBuilder().setFeatureVersion(targetVersion.getRelease()));
    }
    if (!isConfirmed && local.getUptimeNanos() >= deadlineNanos) {

      return finishCalls(
          ControlResponse.newBuilder()
              .setFailure(FeatureRules.createUnconfirmedFailure(unconfirmedIds)));
    }
    next.setPreparedFeatureVersion(target);
    return List.of();
  }

  private List<Runnable> finishCalls(ControlResponse.Builder response) {
    List<Runnable> callbacks =
        responders.stream()
            .<Runnable>map(responder -> () -> responder.accept(response.build()))
            .toList();
    responders.clear();
    return callbacks;
  }
}
