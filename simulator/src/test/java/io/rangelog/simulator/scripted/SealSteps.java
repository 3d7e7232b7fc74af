package io.rangelog.simulator.scripted;

import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.broker.proto.TransferRequest;
import io.rangelog.protocol.FrameType;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.StreamPositions;
import io.rangelog.protocol.proto.Marker;
import io.rangelog.simulated.Frame;
import io.rangelog.simulated.FrameObserver;
import io.rangelog.simulator.observation.BlockModel;
import io.rangelog.simulator.observation.ClusterListener;
import io.rangelog.simulator.observation.StreamModel;
import io.rangelog.simulator.observation.Tile;
import io.rangelog.simulator.observation.TopicView;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Detects {@link SealStep}s, and runs actions inside the task in which a step occurs. */
final class SealSteps implements ClusterListener, FrameObserver {
  private record UncommittedMarker(SealStep commitStep, long streamId, long position) {}

  private final Map<SealStep, Runnable> actions = new EnumMap<>(SealStep.class);
  private final Map<Long, SealStep> reportStepsByOperationId = new HashMap<>();
  private final List<UncommittedMarker> uncommittedMarkers = new ArrayList<>();
  private int rangeCount;
  private int pendingOperationCount;

  /** Runs {@code action} at the next occurrence of {@code step}. */
  void runAt(SealStep step, Runnable action) {
    actions.put(step, action);
  }

  /** Returns the steps whose actions have not run. */
  Set<SealStep> getAwaitedSteps() {
    return actions.keySet();
  }

  @Override
  public void onTopicChange(TopicView topic) {
    if (topic.ranges().size() != rangeCount) {
      reachStep(SealStep.SEAL_COMMITTED);
    } else if (pendingOperationCount == 0 && topic.pendingOperationCount() > 0) {
      reachStep(SealStep.PLAN_COMMITTED);
    }
    rangeCount = topic.ranges().size();
    pendingOperationCount = topic.pendingOperationCount();
  }

  @Override
  public void onStreamChange(StreamModel stream, TopicView.Stream previous) {
    if (countSealedTiles(stream.getMetadata()) > countSealedTiles(previous)) {
      reachStep(SealStep.SEAL_COMMITTED);
    }
  }

  @Override
  public void onCommand(int coordinatorId, int targetBrokerId, StreamCommand command) {
    if (command.hasFence()) {
      reachStep(SealStep.FENCE_SENT);
    } else if (command.hasCopy()) {
      reachStep(SealStep.COPY_SENT);
    }
    for (Operation operation : command.getAssign().getOperationsList()) {
      SealStep reportStep = SealStep.valueOf(operation.getKindCase() + "_REPORTED");
      if (reportStepsByOperationId.put(operation.getOperationId(), reportStep) == null) {
        reachStep(SealStep.valueOf(operation.getKindCase() + "_ASSIGNED"));
      }
    }
  }

  @Override
  public void onReports(int coordinatorId, StreamReports reports) {
    for (LeaderStatus status : reports.getLeaderStatusesList()) {
      for (LeaderStatus.Completion completion : status.getCompletionsList()) {
        reachStep(
            Objects.requireNonNull(reportStepsByOperationId.get(completion.getOperationId())));
      }
    }
    if (reports.getReplicaStatusesList().stream()
        .anyMatch(status -> status.getState() == ReplicaStatus.State.FENCED)) {
      reachStep(SealStep.FENCE_REPORTED);
    }
  }

  @Override
  public void onNewBlock(int brokerId, StreamModel stream, BlockModel block) {
    for (Marker marker : block.markers()) {
      String kind =
          switch (marker.getKind()) {
            case SPLIT, MERGE -> "SPLIT_OR_MERGE";
            default -> marker.getKind().name();
          };
      if (marker.getKind() != Marker.Kind.BARRIER) {
        SealStep commitStep = SealStep.valueOf(kind + "_MARKER_COMMITTED");
        uncommittedMarkers.add(
            new UncommittedMarker(commitStep, stream.getStreamId(), block.lastPosition()));
        reachStep(SealStep.valueOf(kind + "_MARKER_APPENDED"));
      }
    }
  }

  @Override
  public void onSend(Frame frame) {
    if (frame.type() == FrameType.TRANSFER_REQUEST) {
      boolean fetchesBlocks =
          Messages.parse(TransferRequest.parser(), frame.payload()).hasFetchBlocks();
      reachStep(fetchesBlocks ? SealStep.BLOCKS_REQUESTED : SealStep.PRODUCER_STATE_REQUESTED);
    } else if (frame.type() == FrameType.STREAM_COMMIT && !uncommittedMarkers.isEmpty()) {
      StreamPositions commits = new StreamPositions(frame.payload());
      while (commits.readEntry()) {
        onCommit(commits.getStreamId(), commits.getPosition());
      }
    }
  }

  private void onCommit(long streamId, long position) {
    for (UncommittedMarker marker : List.copyOf(uncommittedMarkers)) {
      if (marker.streamId() == streamId && marker.position() <= position) {
        uncommittedMarkers.remove(marker);
        reachStep(marker.commitStep());
      }
    }
  }

  private static long countSealedTiles(TopicView.Stream stream) {
    return stream.tiles().stream().filter(Tile::isSealed).count();
  }

  private void reachStep(SealStep step) {
    Runnable action = actions.remove(step);
    if (action != null) {
      action.run();
    }
  }
}
