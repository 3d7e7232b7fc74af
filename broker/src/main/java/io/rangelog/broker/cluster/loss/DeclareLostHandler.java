package io.rangelog.broker.cluster.loss;

import io.rangelog.broker.cluster.BrokerInfo;
import io.rangelog.broker.cluster.group.GroupEnvironment;
import io.rangelog.broker.cluster.proto.LossDeclarations;
import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.registry.ClusterView;
import io.rangelog.broker.cluster.routing.Failures;
import io.rangelog.broker.cluster.routing.RequestRouter;
import io.rangelog.protocol.proto.BrokerLost;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.DeclareBrokerLost;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import io.rangelog.protocol.proto.Health.Finding;
import io.rangelog.protocol.proto.StatusCode;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Answers {@code broker declare-lost} on the broker that receives it. The refusal of a data loss
 * only spares the operator an irreversible step: each recovery and election checks for itself that
 * a loss was accepted.
 */
public final class DeclareLostHandler {
  private final GroupEnvironment environment;
  private final LossTable table;
  private final RequestRouter requests;

  public DeclareLostHandler(GroupEnvironment environment, LossTable table, RequestRouter requests) {
    this.environment = environment;
    this.table = table;
    this.requests = requests;
  }

  public void onRequest(DeclareBrokerLost request, Consumer<ControlResponse> responder) {
    requests.routeRequest(
        ControlRequest.newBuilder().setGetHealth(GetHealth.getDefaultInstance()).build(),
        response -> declareLost(request, response.getHealth(), responder));
  }

  private void declareLost(
      DeclareBrokerLost request, Health health, Consumer<ControlResponse> responder) {
    int brokerId = request.getBrokerId();
    Registration registration = getView().findBroker(brokerId);
    if (registration == null) {
      responder.accept(
          Failures.createResponse(
              StatusCode.INVALID_ARGUMENT, "broker %d is not registered".formatted(brokerId)));
      return;
    }
    Optional<Finding> dataLoss =
        health.getFindingsList().stream()
            .filter(finding -> isLossCaused(finding, brokerId))
            .findFirst();
    boolean isRunning = getBroker(brokerId).alive();
    if (dataLoss.isPresent() && !request.getAcceptDataLoss()) {
      responder.accept(
          Failures.createResponse(
              StatusCode.DATA_LOSS_NOT_ACCEPTED, describeLoss(dataLoss.get(), brokerId)));
    } else if (isRunning && registration.getRetiredDiskIdsCount() == 0 && dataLoss.isEmpty()) {
      responder.accept(
          Failures.createResponse(
              StatusCode.INVALID_ARGUMENT,
              "broker %d is running, and has no earlier disk; stop it first, or use 'broker decommission %d'"
                  .formatted(brokerId, brokerId)));
    } else {
      BrokerLost.Builder result = BrokerLost.newBuilder().setRunning(isRunning);
      result.addAllDiskIds(registration.getRetiredDiskIdsList());
      if (!isRunning) {
        result.addDiskIds(registration.getDiskId());
      }
      table.addDeclarations(
          createDeclarations(request, result.build(), dataLoss.isPresent()),
          () -> {
            getView()
                .getBrokers()
                .forEach(broker -> table.sendDeclarations(broker.getEndpoint().getAddress()));
            responder.accept(ControlResponse.newBuilder().setBrokerLost(result).build());
          });
    }
  }

  /** The acceptance covers the disks that are lost so far, and no later failure. */
  private LossDeclarations createDeclarations(
      DeclareBrokerLost request, BrokerLost result, boolean causesLoss) {
    LossDeclarations.Builder declarations =
        environment.local().getLosses().declarations().toBuilder()
            .addAllLostDiskIds(result.getDiskIdsList());
    if (request.getAcceptDataLoss()) {
      declarations.addAllAcceptedDiskIds(declarations.getLostDiskIdsList());
      if (result.getRunning() && causesLoss) {
        declarations.addAcceptedIncarnations(getBroker(request.getBrokerId()).incarnation());
      }
    }
    return declarations.build();
  }

  /** Returns whether no other awaited broker can still return with the data of {@code finding}. */
  private boolean isLossCaused(Finding finding, int brokerId) {
    return finding.getWait().getNeedsDataLoss()
        && finding.getWait().getBrokerIdsList().contains(brokerId)
        && finding.getWait().getBrokerIdsList().stream()
            .allMatch(
                id ->
                    id == brokerId
                        || environment.directory().isAlive(id)
                        || environment.local().getLosses().isLost(getView().getDiskId(id)));
  }

  private static String describeLoss(Finding finding, int brokerId) {
    String subject =
        finding.getTopicName().isEmpty()
            ? "committed metadata of shard " + finding.getShard()
            : "acknowledged records of topic '" + finding.getTopicName() + "'";
    return ("declaring broker %d lost may lose %s, since the disks of the brokers %s are missing or damaged;"
            + " bring one of them back, or repeat the command with --accept-data-loss")
        .formatted(brokerId, subject, finding.getWait().getBrokerIdsList());
  }

  private BrokerInfo getBroker(int brokerId) {
    return environment.directory().getBrokers().stream()
        .filter(broker -> broker.getBrokerId() == brokerId)
        .findFirst()
        .orElseThrow();
  }

  private ClusterView getView() {
    return environment.store().getView();
  }
}
