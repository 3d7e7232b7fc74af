package io.rangelog.broker.cluster.routing;

import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.StatusCode;

/** Creates the failure responses of the control plane. */
public final class Failures {
  private Failures() {}

  public static ControlResponse createResponse(StatusCode code, String message) {
    return ControlResponse.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  /** Returns the retryable failure of a request whose outcome may be unknown. */
  public static ControlResponse createUnavailable(int shard, String reason) {
    String name = shard == ClusterView.ROOT_GROUP ? "the registry" : "shard " + shard;
    return createResponse(StatusCode.UNAVAILABLE, name + " " + reason);
  }

  /** Returns the answer of a broker that does not lead {@code group}, or is not ready to. */
  public static ControlResponse createCoordinatorChange(int group) {
    return createUnavailable(group, "is changing its coordinator");
  }

  /** Returns the answer to a request that the former leader of {@code group} may have applied. */
  public static ControlResponse createCoordinatorLoss(int group) {
    return createUnavailable(group, "lost its coordinator during the request");
  }

  /** Returns whether {@code failure} only says that its sender does not lead {@code group} now. */
  static boolean isCoordinatorChange(int group, Failure failure) {
    return failure.equals(createCoordinatorChange(group).getFailure())
        || failure.equals(createCoordinatorLoss(group).getFailure());
  }
}
