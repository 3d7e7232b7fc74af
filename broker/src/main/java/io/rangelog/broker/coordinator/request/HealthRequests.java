package io.rangelog.broker.coordinator.request;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.history.ClosureDriver;
import io.rangelog.broker.coordinator.history.RepairProgress;
import io.rangelog.broker.coordinator.loss.TruncationDriver;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.coordinator.sealing.StreamHealthUpdater;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.protocol.BrokerModes;
import io.rangelog.protocol.Findings;
import io.rangelog.protocol.proto.BrokerMode;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.GetHealth;
import io.rangelog.protocol.proto.Health;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers GetHealth for the topics of one shard. */
public final class HealthRequests {
  /** Any client may ask for the general report, and each one scans the whole history. */
  private static final long CACHE_LIFETIME_NANOS = 500_000_000;

  private static final long TASK_INTERVAL_NANOS = 2_000_000;

  private final CoordinatorContext services;
  private final AssignmentDriver assignments;
  private final StreamHealthUpdater detector;
  private final ClosureDriver closures;
  private final TruncationDriver truncations;
  private final RepairProgress repairProgress;
  private final List<Consumer<Health>> generalCallbacks = new ArrayList<>();

  /** Until then, a new coordinator may not have found the disks that its predecessor awaited. */
  private final long waitsKnownNanos;

  private @Nullable Health cachedHealth;
  private long cachedNanos;
  private List<Long> cachedIncarnations = List.of();

  public HealthRequests(
      CoordinatorContext services,
      AssignmentDriver assignments,
      StreamHealthUpdater detector,
      ClosureDriver closures,
      TruncationDriver truncations,
      RepairProgress repairProgress) {
    this.services = services;
    this.assignments = assignments;
    this.detector = detector;
    this.closures = closures;
    this.truncations = truncations;
    this.repairProgress = repairProgress;
    // One timeout for the probe of each leader, and one for the fences that follow.
    this.waitsKnownNanos =
        services.getElapsedNanos() + 2 * services.config().seal().responseTimeoutNanos();
  }

  public void onRequest(GetHealth request, Consumer<ControlResponse> responder) {
    Consumer<Health> onScanned =
        health -> responder.accept(ControlResponse.newBuilder().setHealth(health).build());
    List<Integer> brokerIds = request.getBrokerIdsList();
    BrokerMode mode = BrokerModes.getLowestMode(brokerIds, services.brokers().getView()::getMode);
    Runnable start =
        brokerIds.isEmpty()
            ? () -> readGeneralHealth(onScanned)
            : () -> startStopScan(brokerIds, mode, onScanned);
    if (mode == BrokerMode.DECOMMISSIONED) {
      // A change that was proposed before the mode was known may list the broker. It applies first.
      services
          .proposer()
          .propose(
              Change.newBuilder().setAdvanceClock(Change.AdvanceClock.getDefaultInstance()), start);
    } else {
      services.proposer().confirmLeadership(start);
    }
  }

  private void readGeneralHealth(Consumer<Health> callback) {
    if (cachedHealth != null
        && services.getElapsedNanos() - cachedNanos < CACHE_LIFETIME_NANOS
        && cachedIncarnations.equals(listAliveIncarnations())) {
      callback.accept(cachedHealth);
      return;
    }
    generalCallbacks.add(callback);
    if (generalCallbacks.size() == 1) {
      startGeneralScan();
    }
  }

  private List<Long> listAliveIncarnations() {
    PlacementView cluster = services.brokers().getView();
    return cluster.getBrokerIds().stream()
        .filter(cluster::isAlive)
        .map(services.brokers()::getIncarnation)
        .toList();
  }

  private void startGeneralScan() {
    List<Long> incarnations = listAliveIncarnations();
    long unsettledNanos = waitsKnownNanos - services.getElapsedNanos();
    startScan(
        List.of(),
        BrokerMode.ACTIVE,
        health -> {
          if (unsettledNanos > 0 && health.getFindingsCount() > 0) {
            services.loop().schedule(unsettledNanos, this::startGeneralScan);
            return;
          }
          cachedHealth = health;
          cachedIncarnations = incarnations;
          cachedNanos = services.getElapsedNanos();
          generalCallbacks.forEach(waiting -> waiting.accept(health));
          generalCallbacks.clear();
        });
  }

  /** A new coordinator refuses a stop only once the leaders have had time to answer its probes. */
  private void startStopScan(List<Integer> stoppedIds, BrokerMode mode, Consumer<Health> callback) {
    long unsettledNanos = waitsKnownNanos - services.getElapsedNanos();
    startScan(
        stoppedIds,
        mode,
        health -> {
          if (unsettledNanos > 0
              && health.getFindingsList().stream().anyMatch(Findings::isUnavailable)) {
            services.loop().schedule(unsettledNanos, () -> startScan(stoppedIds, mode, callback));
          } else {
            callback.accept(health);
          }
        });
  }

  private void startScan(List<Integer> stoppedIds, BrokerMode mode, Consumer<Health> callback) {
    HealthScan scan =
        new HealthScan(
            services, assignments, detector, closures, truncations, repairProgress, stoppedIds);
    services.metadata().getTopics().forEach(scan::addTopic);
    continueScan(scan, () -> callback.accept(scan.createHealth(mode)));
  }

  private void continueScan(HealthScan scan, Runnable onFinished) {
    if (scan.advanceScan()) {
      onFinished.run();
    } else {
      services.loop().schedule(TASK_INTERVAL_NANOS, () -> continueScan(scan, onFinished));
    }
  }
}
