package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.DeclaredLosses;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.protocol.version.RequestFeatures;
import io.rangelog.protocol.version.VersionFailures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** Decides what the cluster's feature version permits, and when it may rise. */
public final class FeatureRules {
  private FeatureRules() {}

  /** Refuses a request with a field that needs the finalization of the upgrade. */
  public static Optional<Failure> findRefusal(
      ControlRequest request, FeatureGate features, ClusterView view) {
    // A prepared broker may not have heard yet of a finalization whose call has returned.
    return RequestFeatures.findFinalizedFeature(request, features.getVersion())
        .map(VersionFailures::createNotFinalized)
        .map(
            failure ->
                view.isUpgradePrepared()
                    ? failure.toBuilder().setCode(StatusCode.UNAVAILABLE).build()
                    : failure);
  }

  /** Lists the brokers that are neither decommissioned nor declared lost. */
  static List<Registration> listRequiredBrokers(List<Registration> brokers, DeclaredLosses losses) {
    return brokers.stream()
        .filter(
            broker ->
                broker.getMode() != BrokerMode.DECOMMISSIONED && !losses.isLost(broker.getDiskId()))
        .toList();
  }

  /**
   * Refuses a finalization that the hints show to be futile. A broker that stopped during the
   * attempt could not roll back, so none starts.
   *
   * @param findRelease returns the newest version that a broker's running process supports
   */
  public static Optional<Failure> findFinalizationRefusal(
      List<Registration> brokers,
      DeclaredLosses losses,
      IntFunction<Optional<FeatureVersion>> findRelease) {
    List<Integer> oldIds = new ArrayList<>();
    List<Integer> unknownIds = new ArrayList<>();
    for (Registration broker : listRequiredBrokers(brokers, losses)) {
      int brokerId = broker.getEndpoint().getBrokerId();
      Optional<FeatureVersion> release = findRelease.apply(brokerId);
      if (release.isEmpty()) {
        unknownIds.add(brokerId);
      } else if (!release.get().isAtLeast(FeatureVersion.NEWEST)) {
        oldIds.add(brokerId);
      }
    }
    if (!oldIds.isEmpty()) {
      return Optional.of(
          createFinalizationFailure("the brokers %s run an older release".formatted(oldIds)));
    }
    return unknownIds.isEmpty()
        ? Optional.empty()
        : Optional.of(createUnconfirmedFailure(unknownIds));
  }

  /** A registry leader of the previous release reports its own version as finalized. */
  public static ControlResponse checkFinalizationResponse(ControlResponse response) {
    if (!response.hasFeatureVersion()
        || response.getFeatureVersion().equals(FeatureVersion.NEWEST.getRelease())) {
      return response;
    }
    return response.toBuilder()
        .setFailure(createFinalizationFailure("the registry's leader runs an older release"))
        .build();
  }

  static Failure createUnconfirmedFailure(List<Integer> brokerIds) {
    return createFinalizationFailure(
        "the brokers %s have not confirmed their release. Start them on this release, or decommission them"
            .formatted(brokerIds));
  }

  static Failure createFinalizationFailure(String reason) {
    return Failure.newBuilder()
        .setCode(StatusCode.UNSUPPORTED_VERSION)
        .setMessage(
            "cannot finalize the upgrade to release %s: %s"
                .formatted(FeatureVersion.NEWEST.getRelease(), reason))
        .build();
  }
}
