package io.rangelog.broker.coordinator.backup;

import io.rangelog.broker.archive.ArchiveStore;
import io.rangelog.broker.archive.Backups;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.proto.BackupTime;
import io.rangelog.broker.policy.PlacementView;
import io.rangelog.broker.proto.ArchiveStatus;
import io.rangelog.broker.proto.BackupJob;
import io.rangelog.protocol.proto.BrokerMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Has a second broker find each restore point before it counts. The coordinator's mount may have
 * changed to a copy of the store, which its probe notices only in the next round of markers.
 */
final class PointConfirmation {
  /** A slow confirmation delays no later one. */
  private static final int MAX_RUNNING_COUNT = 8;

  private final CoordinatorContext services;
  private final Backups backups;
  private final BackupAge age;
  private final List<JobTracker> trackers = new ArrayList<>();
  private String confirmedKey = "";
  private long confirmedNanos = Long.MIN_VALUE;

  PointConfirmation(CoordinatorContext services, Backups backups, BackupAge age) {
    this.services = services;
    this.backups = backups;
    this.age = age;
  }

  /**
   * Counts {@code time}, if present, for the age once another broker has read the point {@code
   * key}, or at once if no other runs.
   */
  void confirmPoint(String key, Optional<BackupTime> time) {
    PlacementView view = services.brokers().getView();
    List<Integer> peerIds =
        view.getBrokerIds().stream()
            .filter(id -> id != backups.getBrokerId() && view.isAlive(id))
            .filter(id -> view.getMode(id) != BrokerMode.DECOMMISSIONED)
            .toList();
    if (peerIds.isEmpty() || isConfirmed(key)) {
      confirmedKey = key;
      time.ifPresent(this::countPoint);
      return;
    }
    List<Integer> brokerIds =
        peerIds.stream().filter(id -> view.getLoad(id).checks().getArchive().getWorking()).toList();
    // If no peer works, their probes may only have been the first to notice that the stores differ.
    if (brokerIds.isEmpty() || trackers.size() == MAX_RUNNING_COUNT) {
      return;
    }
    JobTracker tracker = new JobTracker(services);
    trackers.add(tracker);
    int brokerId = brokerIds.get(services.loop().getRandom().nextInt(brokerIds.size()));
    ArchiveStore.deliverOutcome(
        tracker.startJobs(
            /* series= */ 0, Map.of(brokerId, BackupJob.newBuilder().addRequiredKeys(key))),
        services.loop(),
        results -> {
          trackers.remove(tracker);
          if (results.stream().anyMatch(result -> result.getRequiredKeysCount() > 0)) {
            confirmedKey = key;
            time.ifPresent(this::countPoint);
          }
        },
        _ -> trackers.remove(tracker));
  }

  boolean isConfirmed(String key) {
    return key.equals(confirmedKey);
  }

  void onInterval() {
    trackers.forEach(JobTracker::onInterval);
  }

  void onStatus(int brokerId, ArchiveStatus status) {
    trackers.forEach(tracker -> tracker.onStatus(brokerId, status));
  }

  private void countPoint(BackupTime time) {
    if (time.getElapsedNanos() > confirmedNanos) {
      confirmedNanos = time.getElapsedNanos();
      age.onPointStored(time);
    }
  }
}
