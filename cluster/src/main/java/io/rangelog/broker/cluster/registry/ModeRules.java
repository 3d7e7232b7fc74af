package io.rangelog.broker.cluster.registry;

import io.rangelog.broker.cluster.proto.Registration;
import io.rangelog.broker.cluster.replicaset.BrokerLocation;
import io.rangelog.protocol.BrokerModes;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.Failure;
import io.rangelog.protocol.proto.SetBrokerMode;
import io.rangelog.protocol.proto.StatusCode;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Decides whether a broker's mode may change. */
public final class ModeRules {
  /**
   * The replica count of a stream, and the size of the smallest Raft group that tolerates a fault.
   */
  private static final int REPLICA_COUNT = 3;

  private ModeRules() {}

  public static long computeNextChangeNumber(Collection<Registration> brokers) {
    return brokers.stream().mapToLong(Registration::getModeChangeNumber).max().orElse(0) + 1;
  }

  /**
   * Lists the other brokers that were drained before one of {@code stoppedIds}, or all other
   * drained ones if one of {@code stoppedIds} is not drained. Of two maintenance scripts, the later
   * thus allows for the earlier one's stop, and the earlier does not wait for the later.
   */
  public static List<Integer> listPriorDrainedIds(
      List<Registration> brokers, List<Integer> stoppedIds) {
    long lastChangeNumber =
        brokers.stream()
            .filter(broker -> stoppedIds.contains(broker.getEndpoint().getBrokerId()))
            .mapToLong(
                broker ->
                    broker.getMode() == BrokerMode.DRAINED
                        ? broker.getModeChangeNumber()
                        : Long.MAX_VALUE)
            .max()
            .orElse(-1);
    return brokers.stream()
        .filter(broker -> broker.getMode() == BrokerMode.DRAINED)
        .filter(broker -> broker.getModeChangeNumber() <= lastChangeNumber)
        .map(broker -> broker.getEndpoint().getBrokerId())
        .filter(id -> !stoppedIds.contains(id))
        .toList();
  }

  /** Returns why {@code request} is refused. {@code brokersById} holds all registered brokers. */
  public static Optional<Failure> findRefusal(
      SetBrokerMode request, Map<Integer, Registration> brokersById, IntPredicate isAlive) {
    int brokerId = request.getBrokerId();
    Registration broker = brokersById.get(brokerId);
    if (broker == null) {
      return refuse(StatusCode.INVALID_ARGUMENT, "broker %d is not registered".formatted(brokerId));
    }
    List<Registration> others =
        brokersById.values().stream()
            .filter(other -> other.getMode() == BrokerMode.ACTIVE)
            .filter(other -> getBrokerId(other) != brokerId && isAlive.test(getBrokerId(other)))
            .toList();
    boolean isLeaving = BrokerModes.isLeaving(broker.getMode());
    return switch (request.getMode()) {
      case ACTIVE -> Optional.empty();
      case DRAINED -> findDrainRefusal(broker, others);
      case DECOMMISSIONING ->
          isLeaving
              ? Optional.empty()
              : findDecommissionRefusal(
                  BrokerLocation.fromRegistration(broker),
                  others.stream().map(BrokerLocation::fromRegistration).toList());
      case DECOMMISSIONED ->
          isLeaving ? Optional.empty() : refuseTransition(broker, request.getMode());
      case UNRECOGNIZED ->
          refuse(
              StatusCode.INVALID_ARGUMENT,
              "broker mode %d is unknown".formatted(request.getModeValue()));
    };
  }

  private static Optional<Failure> findDrainRefusal(
      Registration broker, List<Registration> others) {
    if (BrokerModes.isLeaving(broker.getMode())) {
      return refuseTransition(broker, BrokerMode.DRAINED);
    }
    if (broker.getMode() == BrokerMode.ACTIVE && others.isEmpty()) {
      return refuse(
          StatusCode.INSUFFICIENT_REDUNDANCY,
          "cannot drain broker %d: no other broker is alive and active"
              .formatted(broker.getEndpoint().getBrokerId()));
    }
    return Optional.empty();
  }

  private static Optional<Failure> findDecommissionRefusal(
      BrokerLocation broker, List<BrokerLocation> others) {
    if (others.size() < REPLICA_COUNT) {
      return refuse(
          StatusCode.INSUFFICIENT_REDUNDANCY,
          "cannot decommission broker %d: %d replicas need %d other brokers that are alive and active, but these are %s; add or activate a broker first"
              .formatted(
                  broker.brokerId(),
                  REPLICA_COUNT,
                  REPLICA_COUNT,
                  others.stream().map(BrokerLocation::brokerId).toList()));
    }
    List<String> racks = others.stream().map(BrokerLocation::rack).distinct().toList();
    // A dead broker counts too: its removal would end the health's report of the missing rack.
    if (racks.size() < REPLICA_COUNT && !racks.contains(broker.rack())) {
      return refuse(
          StatusCode.INSUFFICIENT_REDUNDANCY,
          "cannot decommission broker %d: rack '%s' has no other broker that is alive and active, so replicas would span only the racks %s; add a broker to that rack or to a new one first"
              .formatted(broker.brokerId(), broker.rack(), racks));
    }
    List<String> machineIds = others.stream().map(BrokerLocation::machineId).distinct().toList();
    if (machineIds.size() < REPLICA_COUNT && !machineIds.contains(broker.machineId())) {
      return refuse(
          StatusCode.INSUFFICIENT_REDUNDANCY,
          "cannot decommission broker %d: machine '%s' has no other broker that is alive and active, so replicas would span only the machines %s; add a broker on that machine or on a new one first"
              .formatted(broker.brokerId(), broker.machineId(), machineIds));
    }
    return Optional.empty();
  }

  private static int getBrokerId(Registration broker) {
    return broker.getEndpoint().getBrokerId();
  }

  private static Optional<Failure> refuseTransition(Registration broker, BrokerMode mode) {
    return refuse(
        StatusCode.INVALID_ARGUMENT,
        "broker %d cannot change from mode %s to %s"
            .formatted(broker.getEndpoint().getBrokerId(), broker.getMode(), mode));
  }

  private static Optional<Failure> refuse(StatusCode code, String message) {
    return Optional.of(Failure.newBuilder().setCode(code).setMessage(message).build());
  }
}
