package io.rangelog.broker.coordinator.history;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.ChangeFactory;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Effects.DeletedStream;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.Change;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Tells replicas that their streams are closed or deleted. Close is repeated until the replica is
 * complete; after that the stream costs no message and no work.
 */
public final class ClosureDriver {
  private static final int MAX_RESENDS_PER_BROKER = 256;
  private static final int MAX_DELETIONS_PER_PASS = 1024;

  /** An idle open stream sends nothing that a repeated Delete could answer. */
  private static final int OPEN_STREAM_DELETE_COUNT = 4;

  private record Copy(long streamId, ReplicaId replica) {}

  private record Deletion(DeletedStream stream, int remainingSendCount) {}

  private final CoordinatorContext services;

  /** The streams that each broker has not reported complete, the least recently sent first. */
  private final Map<Integer, SequencedSet<Long>> incompleteIdsByBroker = new TreeMap<>();

  /** Committed once per interval, so that they do not delay the commands of seals. */
  private final Map<Copy, Boolean> uncommittedMarks = new LinkedHashMap<>();

  private final Map<Long, Change.SetStreamSize> uncommittedSizesByStreamId = new LinkedHashMap<>();
  private final ArrayDeque<Deletion> deletions = new ArrayDeque<>();

  public ClosureDriver(CoordinatorContext services) {
    this.services = services;
  }

  /** Finds the closures that the previous coordinator left unfinished. */
  public void start() {
    for (Topic topic : services.metadata().getTopics()) {
      for (ClosedStream stream : topic.listStreamsWithCopies().reversed()) {
        if (!stream.isComplete()) {
          getIncompleteReplicas(stream)
              .forEach(replica -> getIncompleteIds(replica.brokerId()).add(stream.streamId()));
        }
      }
    }
  }

  public void onStreamChanged(ClosedStream stream) {
    for (ReplicaId replica : getIncompleteReplicas(stream)) {
      if (getIncompleteIds(replica.brokerId()).add(stream.streamId())) {
        services.sender().sendClose(replica.brokerId(), stream);
      }
    }
  }

  /** Takes a lower bound of the stream's size, from its last leader or a complete copy. */
  public void recordSize(ClosedStream stream, long sizeBytes) {
    recordSize(stream, sizeBytes, /* idleNanos= */ 0, /* lastRecords= */ List.of());
  }

  /** Also takes the last records, and a lower bound of the time from the latest to the closing. */
  private void recordSize(
      ClosedStream stream, long sizeBytes, long idleNanos, List<IntervalPosition> lastRecords) {
    boolean limitsRuns = !stream.limitLastRecords(lastRecords).equals(stream.runs());
    // Copies differ by milliseconds, which are worth no command.
    if (limitsRuns
        || sizeBytes > stream.sizeBytes()
        || idleNanos > stream.idleNanos() + services.config().maintenance().intervalNanos()) {
      Change.SetStreamSize known =
          uncommittedSizesByStreamId.getOrDefault(
              stream.streamId(), Change.SetStreamSize.getDefaultInstance());
      uncommittedSizesByStreamId.put(
          stream.streamId(),
          Change.SetStreamSize.newBuilder()
              .setStreamId(stream.streamId())
              .setSizeBytes(Math.max(sizeBytes, Math.max(stream.sizeBytes(), known.getSizeBytes())))
              .setIdleNanos(Math.max(idleNanos, Math.max(stream.idleNanos(), known.getIdleNanos())))
              .addAllLastRecords(limitsRuns ? lastRecords : known.getLastRecordsList())
              .build());
    }
  }

  /** Returns the known bytes of the topic's closed streams that the metadata does not count yet. */
  public long getUncommittedSizeBytes(Topic topic) {
    long sizeBytes = 0;
    for (Change.SetStreamSize size : uncommittedSizesByStreamId.values()) {
      ClosedStream stream = services.metadata().findClosedStream(size.getStreamId());
      if (stream != null && stream.topicId() == topic.getTopicId()) {
        sizeBytes += size.getSizeBytes() - stream.sizeBytes();
      }
    }
    return sizeBytes;
  }

  public void onStreamsDeleted(List<DeletedStream> streams) {
    for (DeletedStream stream : streams) {
      stream
          .replicas()
          .forEach(copy -> getIncompleteIds(copy.brokerId()).remove(stream.streamId()));
      if (stream.wasOpen()) {
        deletions.addFirst(new Deletion(stream, OPEN_STREAM_DELETE_COUNT));
      } else {
        deletions.addLast(new Deletion(stream, 1));
      }
    }
    streams.stream()
        .map(DeletedStream::topicId)
        .distinct()
        .filter(topicId -> services.metadata().findTopic(topicId) == null)
        .forEach(this::announceTopicDeletion);
    if (!streams.isEmpty()) {
      sendDeletes();
    }
  }

  public void onReplicaStatus(ClosedStream stream, ReplicaId sender, ReplicaStatus status) {
    if (status.getState() == ReplicaStatus.State.ABSENT || stream.isReleased()) {
      return;
    }
    boolean isComplete = status.getState() == ReplicaStatus.State.COMPLETE;
    // Until a copy knows that it is listed, a Delete from the time when it was not can remove it.
    boolean isDeletable =
        status.getReplicaListVersion() < stream.replicaListVersion()
            && getIncompleteReplicas(stream).contains(sender);
    if (isComplete ? isDeletable : status.getState() != ReplicaStatus.State.INCOMPLETE) {
      services.sender().sendClose(sender.brokerId(), stream);
    } else if (stream.replicas().contains(sender)) {
      if (isComplete) {
        getIncompleteIds(sender.brokerId()).remove(stream.streamId());
      } else {
        getIncompleteIds(sender.brokerId()).add(stream.streamId());
      }
      if (isComplete) {
        long closedNanos = services.getElapsedNanos() - stream.closeElapsedNanos();
        recordSize(
            stream,
            status.getSizeBytes(),
            status.getIdleNanos() - closedNanos,
            // The copy may be complete only for an earlier closure.
            status.getLastPosition() >= stream.endPosition()
                ? status.getLastRecordsList()
                : List.of());
      }
      Copy copy = new Copy(stream.streamId(), sender);
      if (isComplete == stream.completeReplicas().contains(sender)) {
        uncommittedMarks.remove(copy);
      } else {
        uncommittedMarks.put(copy, isComplete);
      }
      for (int brokerId : status.getSurplusBrokerIdsList()) {
        // A deposed coordinator may not know that the broker has become a replica.
        services.proposer().confirmLeadership(() -> deleteIfRedundant(stream.streamId(), brokerId));
      }
    } else if (isRedundant(stream.streamId(), sender.brokerId())) {
      // The marks say nothing about damage that no read has found yet.
      services
          .sender()
          .sendVerify(stream.replicas().getLast().brokerId(), stream, sender.brokerId());
    } else if (isComplete && isRunning(sender) && !hasRunningCompleteReplica(stream)) {
      // Consumers and repair use only listed copies, and this one may be the last.
      services.proposer().propose(ChangeFactory.createAddReplica(stream, sender));
    }
  }

  private boolean hasRunningCompleteReplica(ClosedStream stream) {
    List<ReplicaId> incomplete = getIncompleteReplicas(stream);
    return stream.replicas().stream()
        .anyMatch(replica -> isRunning(replica) && !incomplete.contains(replica));
  }

  private boolean isRunning(ReplicaId replica) {
    return services.brokers().getView().isAlive(replica.brokerId())
        && services.brokers().getCurrentReplica(replica).equals(replica);
  }

  public void onInterval() {
    uncommittedMarks.forEach(
        (copy, isComplete) ->
            services
                .proposer()
                .propose(
                    Change.newBuilder()
                        .setMarkReplica(
                            Change.MarkReplica.newBuilder()
                                .setStreamId(copy.streamId)
                                .setReplica(copy.replica.toProto())
                                .setComplete(isComplete))));
    uncommittedMarks.clear();
    uncommittedSizesByStreamId.forEach(
        (streamId, size) ->
            services
                .proposer()
                .propose(
                    Change.newBuilder().setSetStreamSize(size),
                    () -> uncommittedSizesByStreamId.remove(streamId, size)));
    incompleteIdsByBroker.forEach(this::resendCloses);
    sendDeletes();
  }

  private SequencedSet<Long> getIncompleteIds(int brokerId) {
    return incompleteIdsByBroker.computeIfAbsent(brokerId, id -> new LinkedHashSet<>());
  }

  /** Also considers the reports whose marks are not committed yet. */
  public List<ReplicaId> getIncompleteReplicas(ClosedStream stream) {
    return stream.replicas().stream()
        .filter(
            replica ->
                !uncommittedMarks.getOrDefault(
                    new Copy(stream.streamId(), replica),
                    stream.completeReplicas().contains(replica)))
        .toList();
  }

  private void resendCloses(int brokerId, SequencedSet<Long> streamIds) {
    if (!services.brokers().getView().isAlive(brokerId)) {
      return;
    }
    for (int i = Math.min(streamIds.size(), MAX_RESENDS_PER_BROKER); i > 0; i--) {
      ClosedStream stream = services.metadata().findClosedStream(streamIds.removeFirst());
      if (stream != null
          && ReplicaId.getBrokerIds(getIncompleteReplicas(stream)).contains(brokerId)) {
        services.sender().sendClose(brokerId, stream);
        streamIds.add(stream.streamId());
      }
    }
  }

  /** Any broker that survives a loss of the shard then keeps the topic from being rebuilt. */
  private void announceTopicDeletion(long topicId) {
    services.brokers().getView().getBrokerIds().stream()
        .filter(services.brokers().getView()::isAlive)
        .forEach(brokerId -> services.sender().sendTopicDeletion(brokerId, topicId));
  }

  private void sendDeletes() {
    ArrayDeque<Deletion> repeats = new ArrayDeque<>();
    for (int i = Math.min(deletions.size(), MAX_DELETIONS_PER_PASS); i > 0; i--) {
      Deletion deletion = deletions.removeFirst();
      DeletedStream stream = deletion.stream;
      for (ReplicaId replica : stream.replicas()) {
        services.sender().sendDelete(replica.brokerId(), stream);
      }
      if (deletion.remainingSendCount > 1) {
        repeats.add(new Deletion(stream, deletion.remainingSendCount - 1));
      }
    }
    repeats.forEach(deletions::addFirst);
  }

  private void deleteIfRedundant(long streamId, int brokerId) {
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    if (stream != null
        && services.brokers().areRegistered(List.of(brokerId))
        && isRedundant(streamId, brokerId)) {
      // A mark from an earlier listing must not count for the next one.
      uncommittedMarks.remove(new Copy(streamId, services.brokers().getReplicaId(brokerId)));
      services.sender().sendRedundantCopyDelete(brokerId, stream);
    }
  }

  /** Returns whether the broker is not a replica, and all replicas are complete and reachable. */
  private boolean isRedundant(long streamId, int brokerId) {
    ClosedStream stream = services.metadata().findClosedStream(streamId);
    return stream != null
        && stream.isComplete()
        && stream.replicas().stream()
            .allMatch(
                replica ->
                    replica.brokerId() != brokerId
                        && isRunning(replica)
                        && DiskGenerationCheckDriver.areMarksCurrent(services, replica));
  }
}
