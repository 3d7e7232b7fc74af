package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.StatusCode;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Repeats the steps of an operator's call, until shortly before its client would time out. */
record StepRetries(LocalBroker local, long startNanos, Consumer<ControlResponse> responder) {
  /** Schedules {@code step}, or fails the call with {@code timeoutMessage}. */
  void retryStep(Runnable step, String timeoutMessage) {
    if (local.getUptimeNanos() - startNanos
        < TimeUnit.SECONDS.toNanos(AcceptanceWait.TIMEOUT_SECONDS)) {
      local.getLoop().schedule(AcceptanceWait.POLL_INTERVAL_NANOS, step);
    } else {
      responder.accept(Failures.createResponse(StatusCode.ACCEPTANCE_TIMEOUT, timeoutMessage));
    }
  }
}
