package io.rangelog.bench.proxy;

import io.rangelog.bench.scenario.SealStep;
import io.rangelog.broker.cluster.proto.PeerFrame;
import io.rangelog.broker.proto.LeaderStatus;
import io.rangelog.broker.proto.Operation;
import io.rangelog.broker.proto.ReplicaStatus;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.broker.proto.StreamDescriptor;
import io.rangelog.broker.proto.StreamNotice;
import io.rangelog.broker.proto.StreamReports;
import io.rangelog.broker.proto.StreamStart;
import io.rangelog.protocol.Block;
import io.rangelog.protocol.Messages;
import io.rangelog.protocol.StreamPositions;
import io.rangelog.protocol.proto.Marker;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives seal steps from the frames between brokers. Messages are repeated and go to several
 * replicas, so only the first frame of a step counts. A coordinator's messages to and from its own
 * broker are not visible. Not thread-safe.
 */
final class ProxyStepDetector {
  private static final int MAX_STREAM_COUNT = 10_000;
  private static final Map<String, SealStep> STEPS_BY_NAME =
      Stream.of(SealStep.values()).collect(Collectors.toMap(SealStep::name, step -> step));

  private enum Kind {
    SPLIT,
    MERGE,
    PREPARE,
    END,
    OPEN
  }

  private enum Phase {
    ASSIGN,
    COVERAGE,
    MARKER,
    COMMIT,
    REPORT,
    SEALED
  }

  private static final class StreamState {
    final long streamId;
    final List<Integer> replicaIndexes;
    final Set<SealStep> recoverySteps = new HashSet<>();
    final Set<Long> reportedOperationIds = new HashSet<>();
    final NavigableMap<Long, List<Kind>> uncommittedMarkers = new TreeMap<>();
    Map<Long, Kind> assignedOperations = Map.of();
    long assignmentVersion = -1;
    long lastCoverageOperationId = -1;
    long lastPosition;

    StreamState(StreamDescriptor descriptor) {
      streamId = descriptor.getStreamId();
      replicaIndexes =
          descriptor.getReplicasList().stream()
              .map(replica -> replica.getEndpoint().getBrokerId())
              .toList();
    }
  }

  private final Consumer<StepOccurrence> listener;
  private final LinkedHashMap<Long, StreamState> streams = new LinkedHashMap<>(16, 0.75f, true);

  ProxyStepDetector(Consumer<StepOccurrence> listener) {
    this.listener = listener;
  }

  void inspectFrame(ProxiedFrame frame) {
    byte[] payload = frame.getPayload();
    switch (frame.getType()) {
      case STREAM_START ->
          registerStream(Messages.parse(StreamStart.parser(), payload).getStream());
      case STREAM_APPEND -> {
        Block block = Block.wrap(payload, 0);
        applyToStream(block.getStreamId(), stream -> onBlock(stream, block));
      }
      case STREAM_COMMIT -> {
        StreamPositions commits = new StreamPositions(payload);
        while (commits.readEntry()) {
          applyToStream(commits.getStreamId(), stream -> onCommit(stream, commits.getPosition()));
        }
      }
      case STREAM_NOTICE -> {
        StreamNotice notice = Messages.parse(StreamNotice.parser(), payload);
        if (notice.hasCoverageRequest()) {
          applyToStream(
              notice.getStreamId(), stream -> onCoverage(stream, notice.getCoverageRequest()));
        }
      }
      case PEER_CONTROL -> onPeerFrame(Messages.parse(PeerFrame.parser(), payload));
      default -> {}
    }
  }

  private void onPeerFrame(PeerFrame frame) {
    frame.getStreamCommands().getCommandsList().forEach(this::onCommand);
    StreamReports reports = frame.getLeaderMessage().getReports();
    for (LeaderStatus status : reports.getLeaderStatusesList()) {
      applyToStream(status.getStreamId(), stream -> onLeaderStatus(stream, status));
    }
    for (ReplicaStatus status : reports.getReplicaStatusesList()) {
      if (status.getState() == ReplicaStatus.State.FENCED) {
        applyToStream(
            status.getStreamId(), stream -> reportRecovery(stream, SealStep.RECOVERY_FENCED));
      }
    }
  }

  private void onCommand(StreamCommand command) {
    if (command.hasDelete() || !command.hasStream()) {
      return;
    }
    StreamState stream = registerStream(command.getStream());
    switch (command.getKindCase()) {
      case ASSIGN ->
          onAssign(
              stream, command.getAssign().getVersion(), command.getAssign().getOperationsList());
      case FENCE -> reportRecovery(stream, SealStep.RECOVERY_FENCE);
      case COPY -> reportRecovery(stream, SealStep.RECOVERY_COPY);
      case CLOSE -> reportRecovery(stream, SealStep.RECOVERY_CLOSE);
      case DELETE, FENCE_SHARD, LIST_COPIES, ARCHIVE, KIND_NOT_SET -> {}
    }
  }

  private void onAssign(StreamState stream, long version, List<Operation> operations) {
    if (version <= stream.assignmentVersion) {
      return;
    }
    stream.assignmentVersion = version;
    Map<Long, Kind> previous = stream.assignedOperations;
    stream.assignedOperations = new LinkedHashMap<>();
    for (Operation operation : operations) {
      stream.assignedOperations.put(operation.getOperationId(), getKind(operation));
      if (!previous.containsKey(operation.getOperationId())) {
        reportOperation(stream, getKind(operation), Phase.ASSIGN);
      }
    }
    previous.forEach(
        (operationId, kind) -> {
          if (!stream.assignedOperations.containsKey(operationId)
              && stream.reportedOperationIds.remove(operationId)) {
            reportOperation(stream, kind, Phase.SEALED);
          }
        });
  }

  private void onCoverage(StreamState stream, Operation operation) {
    if (operation.getOperationId() > stream.lastCoverageOperationId) {
      stream.lastCoverageOperationId = operation.getOperationId();
      reportOperation(stream, getKind(operation), Phase.COVERAGE);
    }
  }

  private void onBlock(StreamState stream, Block block) {
    if (block.getLastPosition() <= stream.lastPosition) {
      return;
    }
    stream.lastPosition = block.getLastPosition();
    if (block.getRecordCount() > 0) {
      reportStep(stream, SealStep.RECORD_BLOCK);
      return;
    }
    List<Kind> kinds =
        block.readMarkers().stream()
            .filter(marker -> marker.getKind() != Marker.Kind.BARRIER)
            .map(marker -> Kind.valueOf(marker.getKind().name()))
            .toList();
    stream.uncommittedMarkers.put(block.getLastPosition(), kinds);
    kinds.forEach(kind -> reportOperation(stream, kind, Phase.MARKER));
  }

  private void onCommit(StreamState stream, long position) {
    Map<Long, List<Kind>> committed = stream.uncommittedMarkers.headMap(position, true);
    committed.values().stream()
        .flatMap(List::stream)
        .forEach(kind -> reportOperation(stream, kind, Phase.COMMIT));
    committed.clear();
  }

  private void onLeaderStatus(StreamState stream, LeaderStatus status) {
    for (LeaderStatus.Completion completion : status.getCompletionsList()) {
      Kind kind = stream.assignedOperations.get(completion.getOperationId());
      if (kind != null && stream.reportedOperationIds.add(completion.getOperationId())) {
        reportOperation(stream, kind, Phase.REPORT);
      }
    }
  }

  /** A restarted replica also reports FENCED, and a drained stream is closed without a fence. */
  private void reportRecovery(StreamState stream, SealStep step) {
    boolean isInRecovery =
        (step == SealStep.RECOVERY_FENCE || stream.recoverySteps.contains(SealStep.RECOVERY_FENCE))
            && !stream.recoverySteps.contains(SealStep.RECOVERY_CLOSE);
    if (isInRecovery && stream.recoverySteps.add(step)) {
      reportStep(stream, step);
    }
  }

  private void reportOperation(StreamState stream, Kind kind, Phase phase) {
    SealStep step = STEPS_BY_NAME.get(kind + "_" + phase);
    if (step != null) {
      reportStep(stream, step);
    }
  }

  private void reportStep(StreamState stream, SealStep step) {
    listener.accept(new StepOccurrence(step, stream.streamId, stream.replicaIndexes));
  }

  private StreamState registerStream(StreamDescriptor descriptor) {
    if (streams.size() > MAX_STREAM_COUNT) {
      streams.pollFirstEntry();
    }
    return streams.computeIfAbsent(descriptor.getStreamId(), _ -> new StreamState(descriptor));
  }

  private void applyToStream(long streamId, Consumer<StreamState> action) {
    StreamState stream = streams.get(streamId);
    if (stream != null) {
      action.accept(stream);
    }
  }

  private static Kind getKind(Operation operation) {
    return switch (operation.getKindCase()) {
      case PREPARE -> Kind.PREPARE;
      case OPEN -> Kind.OPEN;
      case END -> Kind.END;
      case SPLIT_OR_MERGE ->
          operation.getSplitOrMerge().getRangeFirstsCount() == 1 ? Kind.MERGE : Kind.SPLIT;
      case KIND_NOT_SET -> throw new IllegalArgumentException(operation + " has no kind");
    };
  }
}
