package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.link.LocalBroker;
import io.rangelog.broker.cluster.routing.RequestRouter;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.AcknowledgeLoss;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import java.util.function.Consumer;

/**
 * One {@code cluster acknowledge-loss}. Every shard commits it, and the call ends when health shows
 * that the streams' leaders have learned of it too.
 */
public final class AcknowledgementCall {
  private final RequestRouter requests;
  private final Consumer<ControlResponse> responder;
  private final StepRetries retries;

  public AcknowledgementCall(
      LocalBroker local, RequestRouter requests, Consumer<ControlResponse> responder) {
    this.requests = requests;
    this.responder = responder;
    this.retries = new StepRetries(local, local.getUptimeNanos(), responder);
  }

  public void sendRequests() {
    requests.broadcastRequest(
        /* firstGroup= */ 0,
        ControlRequest.newBuilder()
            .setAcknowledgeLoss(AcknowledgeLoss.getDefaultInstance())
            .build(),
        responsesByShard ->
            responsesByShard.values().stream()
                .filter(ControlResponse::hasFailure)
                .findFirst()
                .ifPresentOrElse(
                    response ->
                        retries.retryStep(
                            this::sendRequests,
                            "not every shard has stored the acknowledgement: "
                                + response.getFailure().getMessage()),
                    this::pollHealth));
  }

  private void pollHealth() {
    requests.routeRequest(
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance()).build(),
        report -> {
          if (Findings.isLossUnacknowledged(report.getHealth())) {
            retries.retryStep(
                this::pollHealth,
                "some keys are still being recovered; repeat the command once they serve");
          } else {
            responder.accept(
                ControlResponse.newBuilder()
                    .setLossAcknowledged(AcknowledgeLoss.getDefaultInstance())
                    .build());
          }
        });
  }
}
