package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.coordinator.BrokerTracker;
import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.metadata.proto.CheckedDiskGeneration;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.storage.DiskGeneration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Asks a broker with a new disk generation about each closed copy that is marked complete on its
 * disk. A restored disk cannot report the streams that it has never heard of, so nothing else would
 * repair them. Until the check is committed, its copies justify the deletion of no other copy.
 */
public final class DiskGenerationCheckDriver {
  private static final int MAX_REQUESTS_PER_BROKER = 256;

  /** Bounds one task of the control loop when many brokers have rebooted. */
  private static final int MAX_REQUESTS_PER_INTERVAL = 4096;

  private record Check(long incarnation, SequencedSet<Long> unansweredStreamIds) {}

  private final CoordinatorContext services;
  private final Map<ReplicaId, Check> checksByReplica = new LinkedHashMap<>();

  private boolean starting;

  public DiskGenerationCheckDriver(CoordinatorContext services) {
    this.services = services;
  }

  /**
   * Returns whether the marks of {@code replica} describe the last known disk generation of its
   * broker.
   */
  public static boolean areMarksCurrent(CoordinatorContext services, ReplicaId replica) {
    return DiskGeneration.isSameDiskGeneration(
        services.metadata().getCheckedIncarnation(replica.diskId()),
        services.brokers().getIncarnation(replica.brokerId()));
  }

  public void onReplicaStatus(BrokerIdentity sender, ReplicaStatus status) {
    Check check = checksByReplica.get(ReplicaId.fromIdentity(sender));
    boolean isClosed =
        status.getState() == ReplicaStatus.State.COMPLETE
            || status.getState() == ReplicaStatus.State.INCOMPLETE;
    if (check != null
        && isClosed
        && DiskGeneration.isSameDiskGeneration(check.incarnation(), sender.getIncarnation())) {
      check.unansweredStreamIds().remove(status.getStreamId());
    }
  }

  /** Must follow {@link ClosureDriver#onInterval}, which proposes the marks of the answers. */
  public void onInterval() {
    BrokerTracker brokers = services.brokers();
    checksByReplica
        .entrySet()
        .removeIf(
            entry ->
                areMarksCurrent(services, entry.getKey())
                    || !DiskGeneration.isSameDiskGeneration(
                        entry.getValue().incarnation(),
                        brokers.getIncarnation(entry.getKey().brokerId())));
    checksByReplica.forEach(this::continueCheck);
    Map<ReplicaId, Check> started = createDueChecks();
    if (!starting && !started.isEmpty()) {
      starting = true;
      // The last marks of the previous disk generation may not have applied yet.
      services
          .proposer()
          .propose(
              Change.newBuilder().setAdvanceClock(Change.AdvanceClock.getDefaultInstance()),
              () -> startChecks(started));
    }
  }

  private Map<ReplicaId, Check> createDueChecks() {
    BrokerTracker brokers = services.brokers();
    Map<ReplicaId, Check> started = new LinkedHashMap<>();
    for (int brokerId : brokers.getView().getBrokerIds()) {
      ReplicaId replica = brokers.getReplicaId(brokerId);
      if (brokers.getView().isAlive(brokerId)
          && !checksByReplica.containsKey(replica)
          && !areMarksCurrent(services, replica)) {
        started.put(replica, new Check(brokers.getIncarnation(brokerId), new LinkedHashSet<>()));
      }
    }
    return started;
  }

  private void startChecks(Map<ReplicaId, Check> started) {
    starting = false;
    for (Topic topic : services.metadata().getTopics()) {
      // A backup lacks the newest streams.
      for (ClosedStream stream : topic.listStreamsWithCopies().reversed()) {
        for (ReplicaId replica : stream.completeReplicas()) {
          Check check = started.get(replica);
          if (check != null) {
            check.unansweredStreamIds().add(stream.streamId());
          }
        }
      }
    }
    checksByReplica.putAll(started);
    // A disk without closed copies is checked at once, so that its first ones count from the start.
    started.forEach(
        (replica, check) -> {
          if (check.unansweredStreamIds().isEmpty()) {
            continueCheck(replica, check);
          }
        });
  }

  private void continueCheck(ReplicaId replica, Check check) {
    SequencedSet<Long> streamIds = check.unansweredStreamIds();
    if (streamIds.isEmpty()) {
      CheckedDiskGeneration.Builder diskGeneration =
          CheckedDiskGeneration.newBuilder()
              .setDiskId(replica.diskId())
              .setIncarnation(check.incarnation());
      services.proposer().propose(Change.newBuilder().setCheckedDiskGeneration(diskGeneration));
    } else if (services.brokers().getView().isAlive(replica.brokerId())) {
      int maxCount =
          Math.min(
              MAX_REQUESTS_PER_BROKER,
              Math.ceilDiv(MAX_REQUESTS_PER_INTERVAL, checksByReplica.size()));
      for (int i = Math.min(streamIds.size(), maxCount); i > 0; i--) {
        ClosedStream stream = services.metadata().findClosedStream(streamIds.removeFirst());
        if (stream != null && stream.completeReplicas().contains(replica)) {
          services.sender().sendClose(replica.brokerId(), stream);
          streamIds.add(stream.streamId());
        }
      }
    }
  }
}
