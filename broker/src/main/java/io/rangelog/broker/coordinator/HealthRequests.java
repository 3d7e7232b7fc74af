package io.rangelog.broker.coordinator;

import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.protocol.BrokerModes;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers GetHealth for the topics of one shard. */
final class HealthRequests {
  /** Any client may ask for the general report, and each one scans the whole history. */
  private static final long CACHE_LIFETIME_NANOS = 500_000_000;

  private final Services services;
  private final AssignmentDriver assignments;
  private final FailureDetector detector;
  private final ClosureDriver closures;
  private @Nullable Health cachedHealth;
  private long cachedNanos;

  HealthRequests(
      Services services,
      AssignmentDriver assignments,
      FailureDetector detector,
      ClosureDriver closures) {
    this.services = services;
    this.assignments = assignments;
    this.detector = detector;
    this.closures = closures;
  }

  void onRequest(GetHealth request, Consumer<ControlResponse> responder) {
    List<Integer> brokerIds = request.getBrokerIdsList();
    BrokerMode mode = BrokerModes.getLowestMode(brokerIds, services.brokers().getView()::getMode);
    Runnable respond =
        () -> {
          Health health = brokerIds.isEmpty() ? getGeneralHealth() : scanTopics(brokerIds, mode);
          responder.accept(ControlResponse.newBuilder().setHealth(health).build());
        };
    if (mode == BrokerMode.DECOMMISSIONED) {
      // A change that was proposed before the mode was known may list the broker. It applies first.
      services
          .proposer()
          .propose(
              Change.newBuilder().setAdvanceClock(Change.AdvanceClock.getDefaultInstance()),
              respond);
    } else {
      services.proposer().confirmLeadership(respond);
    }
  }

  private Health getGeneralHealth() {
    if (cachedHealth == null || services.getElapsedNanos() - cachedNanos >= CACHE_LIFETIME_NANOS) {
      cachedHealth = scanTopics(List.of(), BrokerMode.ACTIVE);
      cachedNanos = services.getElapsedNanos();
    }
    return cachedHealth;
  }

  private Health scanTopics(List<Integer> stoppedIds, BrokerMode mode) {
    HealthScan scan = new HealthScan(services, assignments, detector, closures, stoppedIds);
    services.metadata().getTopics().forEach(scan::addTopic);
    return scan.createHealth(mode);
  }
}
