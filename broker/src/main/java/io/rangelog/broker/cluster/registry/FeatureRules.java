package io.rangelog.broker.cluster.registry;

import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.version.FeatureGate;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.protocol.version.RequestFeatures;
import io.rangelog.protocol.version.VersionFailures;
import java.util.Optional;

/** Decides what the cluster's feature version permits. */
public final class FeatureRules {
  private FeatureRules() {}

  /** Refuses a request with a field that needs the finalization of the upgrade. */
  public static Optional<Failure> findRefusal(ControlRequest request, FeatureGate features) {
    return features.isEnabled(FeatureVersion.NEWEST)
        ? Optional.empty()
        : RequestFeatures.findFinalizedFeature(request).map(VersionFailures::createNotFinalized);
  }
}
