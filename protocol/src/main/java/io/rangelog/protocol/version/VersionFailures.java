package io.rangelog.protocol.version;

import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;
import io.rangelog.protocol.version.RequestFeatures.Feature;

/** The refusals of a new feature. */
public final class VersionFailures {
  private VersionFailures() {}

  public static Failure createNotFinalized(Feature feature) {
    return createFailure(
        "%s needs feature version %s: upgrade every broker, then run `rangelog cluster finalize-upgrade`"
            .formatted(feature.name(), feature.version().getRelease()));
  }

  public static Failure createBrokerTooOld(String address, Feature feature) {
    return createFailure(
        "%s needs release %s, but the broker at %s runs an older one: upgrade the brokers"
            .formatted(feature.name(), feature.version().getRelease(), address));
  }

  /** Refuses a broker of the previous release after the finalization. */
  public static Failure createPeerTooOld(FeatureVersion clusterVersion) {
    return createFailure(
        "the cluster's upgrade to release %s is finalized, but the connecting broker runs an older one: upgrade it"
            .formatted(clusterVersion.getRelease()));
  }

  private static Failure createFailure(String message) {
    return Failure.newBuilder().setCode(StatusCode.UNSUPPORTED_VERSION).setMessage(message).build();
  }
}
