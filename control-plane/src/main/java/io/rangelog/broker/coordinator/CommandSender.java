package io.rangelog.broker.coordinator;

import io.rangelog.broker.cluster.ShardContext;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.Effects;
import io.rangelog.broker.metadata.Location;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Operations;
import io.rangelog.broker.metadata.ReplicaId;
import io.rangelog.broker.metadata.Run;
import io.rangelog.broker.metadata.ShardMetadata;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingDeletion;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.proto.BackupTail;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ProducerScope;
import io.rangelog.broker.proto.Replica;
import io.rangelog.broker.proto.SealedRun;
import io.rangelog.broker.proto.StreamClosure;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamCommands;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.proto.Successor;
import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.IntervalSet;
import io.rangelog.protocol.TopicDefaults;
import io.rangelog.protocol.cursor.Timeline;
import io.rangelog.protocol.proto.BrokerEndpoint;
import io.rangelog.protocol.version.FeatureVersion;
import io.rangelog.runtime.CoalescedTask;
import io.rangelog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Builds stream commands from the metadata, and sends one batch per broker and loop pass. */
public final class CommandSender {
  private static final int TARGET_MESSAGE_BYTES = 1 << 20;

  /** The time for a seal to reach the target. Keys wait for the coordinator only beyond it. */
  private static final long END_DELAY_NANOS = 500_000_000;

  /** Shorter, since a change of leader relieves a broker. */
  private static final long LEADER_CHANGE_END_DELAY_NANOS = 100_000_000;

  /** Only the subscribers that have kept up with a stream wait for its successor. */
  private static final long SUCCESSOR_LIFETIME_NANOS = 1_000_000_000;

  private final ShardContext<?> context;
  private final ShardMetadata metadata;
  private final BrokerTracker brokers;
  private final LongSupplier elapsedClock;
  private final CoalescedTask flushTask;
  private final TreeMap<Integer, List<StreamCommand>> commandsByBroker = new TreeMap<>();

  CommandSender(
      ShardContext<?> context,
      EventLoop loop,
      ShardMetadata metadata,
      BrokerTracker brokers,
      LongSupplier elapsedClock) {
    this.elapsedClock = elapsedClock;
    this.context = context;
    this.metadata = metadata;
    this.brokers = brokers;
    this.flushTask = new CoalescedTask(loop, this::flush);
  }

  public void sendAssign(OpenStream stream) {
    StreamCommand.Assign.Builder assign =
        StreamCommand.Assign.newBuilder()
            .setVersion(stream.getAssignmentVersion())
            .setAcknowledgedOperationId(stream.getTopic().getAcknowledgedOperationId())
            .setForbidsCompression(!TopicDefaults.isCompressed(stream.getTopic().getSettings()))
            .setRetentionMillis(stream.getTopic().getSettings().getRetentionMillis());
    List<PendingOperation> operations = new ArrayList<>(stream.getOperations());
    operations.addAll(stream.getReplays());
    for (PendingOperation operation : operations) {
      // The leader reads an operation once, so it must never see one that lacks a source.
      if (!brokers.areRegistered(operation.getOpen().getSourceBrokerIdsList())) {
        return;
      }
      if (!isScopeUndecided(stream.getTopic(), operation)) {
        assign.addOperations(convertOperation(stream, operation));
      }
    }
    send(stream.getLeaderId(), stream, StreamCommand.newBuilder().setAssign(assign));
  }

  public void sendFence(int brokerId, OpenStream stream) {
    sendFence(brokerId, stream, /* roundId= */ 0);
  }

  public void sendFence(int brokerId, OpenStream stream, long roundId) {
    StreamCommand.Fence.Builder fence = StreamCommand.Fence.newBuilder().setRoundId(roundId);
    send(brokerId, stream, StreamCommand.newBuilder().setFence(fence));
  }

  public void sendFence(int brokerId, long deletedTopicId, PendingDeletion.Stream stream) {
    send(
        brokerId,
        StreamDescriptor.newBuilder().setStreamId(stream.getStreamId()).setTopicId(deletedTopicId),
        ReplicaId.fromProtos(stream.getMembers().getReplicasList()),
        _ -> 0,
        StreamCommand.newBuilder()
            .setFence(StreamCommand.Fence.getDefaultInstance())
            .setDeletedTopicId(deletedTopicId));
  }

  public void sendShardFence(int brokerId) {
    sendById(
        brokerId,
        metadata.getLossFloorId(),
        StreamCommand.newBuilder().setFenceShard(StreamCommand.FenceShard.getDefaultInstance()));
  }

  /** Asks for the copies of the forgotten streams and of {@code openStreamIds}. */
  public void sendListCopies(int brokerId, long afterStreamId, List<Long> openStreamIds) {
    StreamCommand.ListCopies.Builder list =
        StreamCommand.ListCopies.newBuilder()
            .setAfterStreamId(afterStreamId)
            .setFirstForgottenStreamId(metadata.getFirstForgottenStreamId())
            .addAllOpenStreamIds(openStreamIds);
    sendById(brokerId, metadata.getLossFloorId(), StreamCommand.newBuilder().setListCopies(list));
  }

  public void sendCopy(int brokerId, OpenStream stream, long throughPosition) {
    StreamCommand.Copy.Builder copy =
        StreamCommand.Copy.newBuilder().setThroughPosition(throughPosition);
    send(brokerId, stream, StreamCommand.newBuilder().setCopy(copy));
  }

  public void sendTailCopy(int brokerId, OpenStream stream, BackupTail tail) {
    send(brokerId, stream, createTailCopy(tail));
  }

  public void sendTailCopy(int brokerId, ClosedStream stream, BackupTail tail) {
    sendClose(brokerId, stream);
    sendForClosedStream(brokerId, stream, createTailCopy(tail));
  }

  /** Sends for a stream that the metadata may have forgotten. */
  public void sendTailCopy(int brokerId, StreamDescriptor stream, BackupTail tail) {
    sendCommand(brokerId, createTailCopy(tail).setStream(stream).build());
  }

  private static StreamCommand.Builder createTailCopy(BackupTail tail) {
    return StreamCommand.newBuilder().setCopy(StreamCommand.Copy.newBuilder().setBackupTail(tail));
  }

  public void sendClose(int brokerId, ClosedStream stream) {
    sendClose(
        brokerId,
        stream,
        StreamCommand.Close.newBuilder().addAllSuccessors(listSuccessors(stream)));
  }

  /**
   * Lets the stream's replicas redirect their subscribers without a lookup. After a loss or a
   * restore, consumers must learn of it from a lookup, so such a topic names no successors.
   */
  private List<Successor> listSuccessors(ClosedStream stream) {
    Topic topic = Objects.requireNonNull(metadata.findTopic(stream.topicId()));
    if (elapsedClock.getAsLong() - stream.closeElapsedNanos() > SUCCESSOR_LIFETIME_NANOS
        || !context.getFeatureVersion().isAtLeast(FeatureVersion.V0_5)
        || topic.getLossEpoch() > 0
        || !metadata.getTimeline(topic).equals(Timeline.INITIAL)) {
      return List.of();
    }
    List<Successor> successors = new ArrayList<>();
    for (Run run : stream.runs()) {
      if (run.endPosition() < stream.endPosition()) {
        // Its end marker has named the successor.
        continue;
      }
      for (IntervalMap.Entry<Location> next : topic.locate(run.interval(), run.endPosition())) {
        OpenStream owner = metadata.findOpenStream(next.value().streamId());
        if (owner != null && next.value().position() == run.endPosition()) {
          successors.add(
              Successor.newBuilder()
                  .setInterval(next.interval().toProto())
                  .setStartPosition(run.endPosition())
                  .setRoute(brokers.createRoute(owner))
                  .build());
        }
      }
    }
    return successors;
  }

  /** Asks a broker that {@code stream} does not list whether it has a copy. */
  public void sendCloseIfPresent(int brokerId, ClosedStream stream) {
    sendClose(brokerId, stream, StreamCommand.Close.newBuilder().setOnlyIfPresent(true));
  }

  /** Has a listed replica read its copy, before that of {@code surplusBrokerId} is deleted. */
  public void sendVerify(int brokerId, ClosedStream stream, int surplusBrokerId) {
    sendClose(
        brokerId, stream, StreamCommand.Close.newBuilder().setSurplusBrokerId(surplusBrokerId));
  }

  public void sendArchiveCommand(
      int brokerId, ClosedStream stream, StreamCommand.Archive.Builder archive) {
    sendForClosedStream(
        brokerId,
        stream,
        StreamCommand.newBuilder().setArchive(archive.setClosure(createClosure(stream))));
  }

  private void sendClose(int brokerId, ClosedStream stream, StreamCommand.Close.Builder close) {
    sendForClosedStream(
        brokerId,
        stream,
        StreamCommand.newBuilder().setClose(close.setClosure(createClosure(stream))));
  }

  private static StreamClosure.Builder createClosure(ClosedStream stream) {
    StreamClosure.Builder closure =
        StreamClosure.newBuilder()
            .setEndPosition(stream.endPosition())
            .setLossEpoch(stream.lossEpoch());
    for (Run run : stream.runs()) {
      closure.addRuns(
          SealedRun.newBuilder()
              .setInterval(run.interval().toProto())
              .setStartPosition(run.startPosition())
              .setEndPosition(run.endPosition())
              .setLost(run.lost()));
    }
    return closure;
  }

  private void sendForClosedStream(
      int brokerId, ClosedStream stream, StreamCommand.Builder command) {
    send(
        brokerId,
        createDescriptor(
                stream.streamId(),
                stream.topicId(),
                IntervalSet.copyOf(stream.runs().stream().map(Run::interval).toList()),
                listStarts(stream.runs()))
            .setLeaderIncarnation(stream.leaderIncarnation())
            .setReplicaListVersion(stream.replicaListVersion()),
        stream.replicas(),
        _ -> 0,
        command);
  }

  public void sendDelete(int brokerId, long streamId) {
    sendById(brokerId, streamId, createDelete());
  }

  public void sendDelete(int brokerId, Effects.DeletedStream stream) {
    StreamCommand.Builder command = createDelete();
    if (metadata.findTopic(stream.topicId()) == null) {
      command.setDeletedTopicId(stream.topicId());
    }
    sendById(brokerId, stream.streamId(), command);
  }

  /** Tells a broker that may have no copy of the topic, so that more brokers remember it. */
  public void sendTopicDeletion(int brokerId, long topicId) {
    sendCommand(brokerId, StreamCommand.newBuilder().setDeletedTopicId(topicId).build());
  }

  /** Deletes the copy of a broker that {@code stream} does not list. */
  public void sendRedundantCopyDelete(int brokerId, ClosedStream stream) {
    StreamCommand.Builder command = createDelete();
    command.getDeleteBuilder().setReplicaListVersion(stream.replicaListVersion());
    sendById(brokerId, stream.streamId(), command);
  }

  private static StreamCommand.Builder createDelete() {
    return StreamCommand.newBuilder().setDelete(StreamCommand.Delete.getDefaultInstance());
  }

  private void sendById(int brokerId, long streamId, StreamCommand.Builder command) {
    send(brokerId, StreamDescriptor.newBuilder().setStreamId(streamId), List.of(), _ -> 0, command);
  }

  private void send(int brokerId, OpenStream stream, StreamCommand.Builder command) {
    send(
        brokerId,
        createDescriptor(
                stream.getStreamId(),
                stream.getTopic().getTopicId(),
                IntervalSet.ALL,
                Stream.concat(
                    listStarts(stream.getSealedRuns()), stream.getOwnershipStarts().stream()))
            .setLeaderIncarnation(stream.getLeaderIncarnation()),
        stream.getReplicas(),
        stream::getIncarnation,
        command);
  }

  private void send(
      int brokerId,
      StreamDescriptor.Builder descriptor,
      List<ReplicaId> replicas,
      IntToLongFunction incarnationByBrokerId,
      StreamCommand.Builder command) {
    List<BrokerEndpoint> endpoints = brokers.getEndpoints(ReplicaId.getBrokerIds(replicas));
    if (endpoints.size() < replicas.size()) {
      // The local registry lags. Every command is repeated, so this is like a lost message.
      return;
    }
    for (int i = 0; i < replicas.size(); i++) {
      descriptor.addReplicas(
          Replica.newBuilder()
              .setEndpoint(endpoints.get(i))
              .setDiskId(replicas.get(i).diskId())
              .setIncarnation(incarnationByBrokerId.applyAsLong(replicas.get(i).brokerId())));
    }
    sendCommand(brokerId, command.setStream(descriptor).build());
  }

  /** Sends a command that already has its descriptor. */
  public void sendCommand(int brokerId, StreamCommand command) {
    commandsByBroker.computeIfAbsent(brokerId, id -> new ArrayList<>()).add(command);
    flushTask.request();
  }

  private StreamDescriptor.Builder createDescriptor(
      long streamId,
      long topicId,
      IntervalSet possibleKeys,
      Stream<IntervalMap.Entry<Long>> runStarts) {
    Topic topic = Objects.requireNonNull(metadata.findTopic(topicId));
    StreamDescriptor.Builder descriptor =
        StreamDescriptor.newBuilder()
            .setStreamId(streamId)
            .setTopicId(topicId)
            .setLossEpoch(topic.getLossEpoch())
            .addAllArchiveGenerations(metadata.getArchiveLedger().getLaterGenerations())
            .setTopic(topic.createRecord(metadata.getFeatureVersion(), possibleKeys));
    runStarts
        .min(Comparator.comparingLong(IntervalMap.Entry::value))
        .filter(start -> start.value() > 0)
        .map(start -> topic.findClosedOwner(start.interval().first(), start.value()))
        .ifPresent(
            predecessor ->
                descriptor
                    .getPredecessorBuilder()
                    .setStreamId(predecessor.streamId())
                    .setEndPosition(predecessor.endPosition()));
    return descriptor;
  }

  private static Stream<IntervalMap.Entry<Long>> listStarts(List<Run> runs) {
    return runs.stream().map(run -> new IntervalMap.Entry<>(run.interval(), run.startPosition()));
  }

  /**
   * Returns whether an Open must be withheld after an accepted loss: its stream is about to be
   * recovered into a new scope, or would rebuild one from a run whose last blocks may not count.
   */
  private static boolean isScopeUndecided(Topic topic, PendingOperation operation) {
    if (topic.getLossEpoch() == 0 || !operation.hasOpen()) {
      return false;
    }
    HashInterval interval = HashInterval.fromProto(operation.getInterval());
    return topic.getProducerScopes().listPendingIntervals().stream().anyMatch(interval::overlaps)
        || (topic.getProducerScopes().isRebuilding(interval)
            && topic.getPendingOperations().stream()
                .filter(Operations::isSealedEnd)
                .anyMatch(end -> interval.overlaps(HashInterval.fromProto(end.getInterval()))));
  }

  private Operation convertOperation(OpenStream stream, PendingOperation pending) {
    Operation.Builder operation =
        Operation.newBuilder()
            .setOperationId(pending.getOperationId())
            .setInterval(pending.getInterval());
    switch (pending.getKindCase()) {
      case PREPARE -> {
        OpenStream source =
            Objects.requireNonNull(
                metadata.findOpenStream(pending.getPrepare().getSourceStreamId()));
        operation
            .getPrepareBuilder()
            .addAllSources(
                brokers.getEndpoints(brokers.getView().sortSlowLast(source.getBrokerIds())))
            .setStartPosition(
                source.getLatestOwnershipStart(HashInterval.fromProto(pending.getInterval())));
      }
      case OPEN -> {
        List<Integer> fallbackIds = new ArrayList<>(stream.getBrokerIds());
        fallbackIds.removeAll(pending.getOpen().getSourceBrokerIdsList());
        Operation.Open.Builder open =
            operation
                .getOpenBuilder()
                .setStartPosition(pending.getOpen().getStartPosition())
                .addAllSources(brokers.getEndpoints(pending.getOpen().getSourceBrokerIdsList()))
                .addAllScopes(
                    new ScopeDescriber(metadata, brokers, stream.getTopic())
                        .describeScopes(HashInterval.fromProto(pending.getInterval())))
                .addAllFallbackSources(brokers.getEndpoints(fallbackIds));
        stream
            .getTopic()
            .getRanges(HashInterval.fromProto(pending.getInterval()))
            .forEach(range -> open.addRangeFirsts(range.interval().first()));
        if (stream.getReplays().contains(pending)) {
          open.setIsReplay(true);
        } else {
          open.setDefersReplay(
              open.getScopesList().stream().anyMatch(ProducerScope::getRebuilding));
        }
        if (StalledOpens.isStalled(pending, elapsedClock.getAsLong())) {
          open.setRepair(StalledOpens.describeRepair(stream, pending, brokers));
        }
        OpenStream source = stream.getTopic().findEndingSource(pending.getOpen());
        if (source != null) {
          open.getPendingEndBuilder()
              .setStreamId(source.getStreamId())
              .setLeaderAddress(open.getSources(0).getAddress());
        }
      }
      case END -> {
        // If the target is already closed, the interval will reopen on this stream.
        OpenStream target =
            Objects.requireNonNullElse(
                metadata.findOpenStream(pending.getEnd().getTargetStreamId()), stream);
        operation
            .getEndBuilder()
            .setSuccessor(brokers.createRoute(target))
            .setDelayNanos(
                target.getLeaderId() == stream.getLeaderId()
                    ? END_DELAY_NANOS
                    : LEADER_CHANGE_END_DELAY_NANOS);
      }
      case SPLIT_OR_MERGE ->
          operation
              .getSplitOrMergeBuilder()
              .addAllRangeFirsts(pending.getSplitOrMerge().getRangeFirstsList());
      case KIND_NOT_SET -> throw new IllegalStateException("operation without kind: " + pending);
    }
    return operation.build();
  }

  private void flush() {
    while (!commandsByBroker.isEmpty()) {
      int brokerId = commandsByBroker.firstKey();
      StreamCommands.Builder message = StreamCommands.newBuilder();
      int sizeBytes = 0;
      for (StreamCommand command : Objects.requireNonNull(commandsByBroker.remove(brokerId))) {
        if (sizeBytes >= TARGET_MESSAGE_BYTES) {
          context.sendCommands(brokerId, message.build());
          message.clear();
          sizeBytes = 0;
        }
        message.addCommands(command);
        sizeBytes += command.getSerializedSize();
      }
      context.sendCommands(brokerId, message.build());
    }
  }
}
