package io.rangelog.simulator.observation;

import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.coordinator.placement.PlannerService;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.ShardAssignment;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.consensus.proto.LogEntry;
import io.rangelog.consensus.proto.RaftMessage;
import io.rangelog.protocol.ChannelBatch;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.ProduceOutcome;
import io.rangelog.protocol.ShardIds;
import io.rangelog.protocol.proto.BrokerIdentity;
import io.rangelog.protocol.proto.ConnectionKind;
import io.rangelog.protocol.proto.ControlRequest;
import io.rangelog.protocol.proto.ControlResponse;
import io.rangelog.protocol.proto.Locations;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.protocol.proto.Placement;
import io.rangelog.protocol.proto.Redirect;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.history.SentRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Derives {@link ProtocolStep}s from cluster events and frames. */
public final class StepDetector implements ClusterListener, FrameObserver {
  /** Receives each step inside the task that caused it. */
  public interface Listener {
    /** {@code brokerIds} are the brokers that take part in the step. */
    void onStep(ProtocolStep step, List<Integer> brokerIds);
  }

  private final ClusterModel model;
  private final Listener listener;
  private final Map<Integer, Integer> coordinatorIdsByShard = new HashMap<>();

  private final Map<Integer, BrokerIdentity> identitiesByBrokerId = new HashMap<>();

  public StepDetector(ClusterModel model, Listener listener) {
    this.model = model;
    this.listener = listener;
  }

  @Override
  public void onNewBlock(int brokerId, StreamModel stream, BlockModel block) {
    if (block.markers().isEmpty()) {
      reportStep(ProtocolStep.RECORD_BLOCK, stream);
    }
    for (Marker marker : block.markers()) {
      reportStep(ProtocolStep.valueOf(marker.getKind() + "_MARKER"), stream);
    }
    for (Occurrence occurrence : block.occurrences()) {
      if (model.getOccurrences(occurrence.record()).size() > 1) {
        reportStep(ProtocolStep.RECORD_REAPPENDED, stream);
      }
    }
  }

  @Override
  public void onStreamChange(StreamModel stream, TopicView.Stream previous) {
    TopicView.Stream current = stream.getMetadata();
    if (!current.brokerIds().equals(previous.brokerIds())
        || current.archiveId() != previous.archiveId()) {
      reportStep(ProtocolStep.REPLICAS_REPAIRED, stream);
    } else if (!current.replicas().equals(previous.replicas())) {
      reportStep(ProtocolStep.REPLICA_DISK_REPLACED, stream);
    } else if (!stream.isClosed()) {
      reportStep(ProtocolStep.SEAL_APPLIED, stream);
    }
    if (current.endPosition() != previous.endPosition()) {
      reportStep(ProtocolStep.STREAM_CLOSED, stream);
      if (!stream.getBlocksAfter(current.endPosition()).isEmpty()) {
        reportStep(ProtocolStep.BLOCK_ABOVE_CLOSED_END, stream);
      }
      if (previous.tiles().stream()
          .anyMatch(tile -> !tile.isSealed() && tile.startPosition() > current.endPosition())) {
        reportStep(ProtocolStep.RUN_ABOVE_CLOSED_END, stream);
      }
      if (previous.tiles().stream()
          .anyMatch(tile -> tile.isSealed() && tile.endPosition() > current.endPosition())) {
        reportStep(ProtocolStep.END_MARKER_MISSING, stream);
      }
    }
  }

  @Override
  public void onStreamRemoval(StreamModel stream) {
    reportStep(ProtocolStep.STREAM_REMOVED, stream);
  }

  @Override
  public void onTopicDeletion(TopicView topic) {
    listener.onStep(ProtocolStep.TOPIC_DELETED, topic.streams().getLast().brokerIds());
  }

  @Override
  public void onDamagedRecovery(int brokerId) {
    listener.onStep(ProtocolStep.DAMAGED_STREAM_RECOVERED, List.of(brokerId));
  }

  @Override
  public void onBlockRepair(int brokerId) {
    listener.onStep(ProtocolStep.BLOCK_REPAIR, List.of(brokerId));
  }

  @Override
  public void onCoordinatorStart(int brokerId, int shard) {
    coordinatorIdsByShard.put(shard, brokerId);
    listener.onStep(ProtocolStep.COORDINATOR_START, List.of(brokerId));
  }

  @Override
  public void onSnapshotRestore(int brokerId, int shard) {
    listener.onStep(ProtocolStep.SNAPSHOT_RESTORE, List.of(brokerId));
  }

  @Override
  public void onCommand(int coordinatorId, int targetBrokerId, StreamCommand command) {
    long streamId = command.getStream().getStreamId();
    if (command.hasFence()) {
      reportStep(ProtocolStep.FENCE_COMMAND, model.getStream(streamId));
    } else if (command.hasCopy()) {
      reportStep(ProtocolStep.COPY_COMMAND, model.getStream(streamId));
    } else if (command.getAssign().getOperationsList().stream().anyMatch(Operation::hasPrepare)) {
      reportStep(ProtocolStep.PREPARE_COMMAND, model.getStream(streamId));
    }
  }

  @Override
  public void onReports(int coordinatorId, StreamReports reports) {
    List<ShardAssignment.Move> moves = reports.getAssignment().getMovesList();
    if (!moves.isEmpty()) {
      listener.onStep(ProtocolStep.PLANNER_ASSIGNMENT, List.of(coordinatorId));
    }
    if (moves.stream().anyMatch(move -> move.getReason() == Placement.Reason.BACKLOG)) {
      listener.onStep(
          ProtocolStep.PLANNER_RELIEF,
          List.of(coordinatorIdsByShard.getOrDefault(PlannerService.SHARD, coordinatorId)));
    }
    for (LeaderStatus status : reports.getLeaderStatusesList()) {
      if (status.getCompletionsCount() > 0) {
        reportStep(ProtocolStep.COMPLETION_REPORT, model.getStream(status.getStreamId()));
      }
      if (status.getCompletionsList().stream()
          .anyMatch(LeaderStatus.Completion::getMarkerPending)) {
        reportStep(ProtocolStep.END_PROMISED, model.getStream(status.getStreamId()));
      }
    }
    for (ReplicaStatus status : reports.getReplicaStatusesList()) {
      if (status.getState() != ReplicaStatus.State.COMPLETE
          && !model.isUnobservedStream(status.getStreamId())) {
        reportStep(
            ProtocolStep.valueOf(status.getState() + "_REPORT"),
            model.getStream(status.getStreamId()));
      }
    }
  }

  @Override
  public void onControlResponse(ControlRequest request, ControlResponse response) {
    if (response.getLocations().getLocationsList().stream()
        .anyMatch(Locations.Location::getExpired)) {
      listener.onStep(ProtocolStep.CURSOR_EXPIRED, List.of());
    }
  }

  @Override
  public void onOutcome(int brokerId, SentRecord record, ProduceOutcome outcome) {
    if (outcome == ProduceOutcome.DUPLICATE) {
      listener.onStep(ProtocolStep.DUPLICATE_OUTCOME, List.of(brokerId));
    } else if (outcome == ProduceOutcome.STALE_SEQUENCE) {
      listener.onStep(ProtocolStep.STALE_SEQUENCE_OUTCOME, List.of(brokerId));
    }
  }

  @Override
  public void onSend(Frame frame) {
    switch (frame.type()) {
      case PRODUCE_REJECTION -> reportStep(ProtocolStep.PRODUCE_REJECTION, frame);
      case TRANSFER_REQUEST -> reportStep(ProtocolStep.TRANSFER_REQUEST, frame);
      case REDIRECT ->
          reportStep(
              Messages.parse(Redirect.parser(), frame.payload()).getOwnershipEnded()
                  ? ProtocolStep.OWNERSHIP_REDIRECT
                  : ProtocolStep.REPLICA_REDIRECT,
              frame);
      case CHANNEL_BATCH -> {
        if (frame.connection().hello().getKind() == ConnectionKind.PEER_FORWARDING) {
          reportStep(ProtocolStep.FORWARDED_FRAMES, frame);
        } else if (frame.connection().hello().getKind() == ConnectionKind.CLIENT_DELIVERY_RELAY
            && !frame.fromClient()
            && frame.payload().length > ChannelBatch.HEADER_BYTES) {
          reportStep(ProtocolStep.RELAYED_FRAMES, frame);
        }
      }
      case PEER_CONTROL -> detectControlSteps(frame);
      default -> {}
    }
  }

  private void detectControlSteps(Frame frame) {
    PeerFrame peerFrame = Messages.parse(PeerFrame.parser(), frame.payload());
    if (peerFrame.hasSender()) {
      detectDiskChange(peerFrame.getSender().getIdentity());
    }
    if (!peerFrame.hasRaft()) {
      return;
    }
    RaftMessage message =
        Messages.parse(RaftMessage.parser(), peerFrame.getRaft().getPayload().toByteArray());
    if (message.hasSnapshotChunk()) {
      reportStep(ProtocolStep.RAFT_SNAPSHOT_CHUNK, frame);
    } else if (message.hasTimeoutNow()) {
      reportStep(ProtocolStep.RAFT_LEADERSHIP_TRANSFER, frame);
    } else if (message.getAppendRequest().getEntriesList().stream()
        .anyMatch(LogEntry::hasMembership)) {
      reportStep(ProtocolStep.RAFT_MEMBERSHIP_CHANGE, frame);
    }
  }

  private void detectDiskChange(BrokerIdentity identity) {
    BrokerIdentity previous = identitiesByBrokerId.put(identity.getBrokerId(), identity);
    if (previous != null && previous.getDiskId() != identity.getDiskId()) {
      listener.onStep(ProtocolStep.NEW_DISK_ID, List.of(identity.getBrokerId()));
    }
  }

  private void reportStep(ProtocolStep step, StreamModel stream) {
    List<Integer> brokerIds = new ArrayList<>(stream.getMetadata().brokerIds());
    if (brokerIds.isEmpty()) {
      brokerIds.addAll(stream.getInitialBrokerIds());
    }
    // The leader is listed twice, because it is the most revealing target of a fault.
    brokerIds.add(brokerIds.getFirst());
    brokerIds.add(
        coordinatorIdsByShard.getOrDefault(
            ShardIds.getShard(stream.getStreamId()), brokerIds.getFirst()));
    listener.onStep(step, brokerIds);
  }

  private void reportStep(ProtocolStep step, Frame frame) {
    listener.onStep(
        step,
        List.of(frame.getSourceHost(), frame.getDestinationHost()).stream()
            .filter(Hosts::isBrokerHost)
            .map(Hosts::parseBrokerId)
            .toList());
  }
}
