package io.rangelog.broker.cluster.routing;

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
    return createResponse(StatusCode.UNAVAILABLE, "shard " + shard + " " + reason);
  }
}
