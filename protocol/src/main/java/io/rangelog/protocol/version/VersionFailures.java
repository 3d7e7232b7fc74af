package io.rangelog.protocol.version;

import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;

/** The refusals of a new feature. {@code feature} is a noun phrase, such as "a group's filter". */
public final class VersionFailures {
  private VersionFailures() {}

  public static Failure createNotFinalized(String feature) {
    return createFailure(
        "%s needs feature version %s: upgrade every broker, then run `rangelog cluster finalize-upgrade`"
            .formatted(feature, FeatureVersion.NEWEST.getRelease()));
  }

  public static Failure createBrokerTooOld(String address, String feature) {
    return createFailure(
        "%s needs release %s, but the broker at %s runs an older one: upgrade the brokers"
            .formatted(feature, FeatureVersion.NEWEST.getRelease(), address));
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
