package io.rangelog.broker.coordinator.archive;

import io.rangelog.broker.coordinator.CoordinatorContext;
import io.rangelog.broker.coordinator.sealing.AssignmentDriver;
import io.rangelog.broker.metadata.ClosedStream;
import io.rangelog.broker.metadata.OpenStream;
import io.rangelog.broker.metadata.Topic;
import io.rangelog.broker.metadata.proto.PendingOperation;
import io.rangelog.broker.proto.StreamCommand;
import io.rangelog.protocol.HashInterval;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Has the leader of a stalled Open read its producer state from the archive. Replicas restore that
 * state from their closed copies by themselves, but a released stream has none.
 */
final class ReplayDriver {
  private static final int MAX_COMMANDS_PER_INTERVAL = 256;

  private final CoordinatorContext services;
  private final AssignmentDriver assignments;
  private Map<Long, ArrayDeque<Long>> unsentIdsByOpenStreamId = new HashMap<>();

  ReplayDriver(CoordinatorContext services, AssignmentDriver assignments) {
    this.services = services;
    this.assignments = assignments;
  }

  void onInterval() {
    Map<Long, ArrayDeque<Long>> previous = unsentIdsByOpenStreamId;
    unsentIdsByOpenStreamId = new HashMap<>();
    // A scan visits the topic's whole history, so an interval has at most one.
    boolean mayScan = true;
    for (Topic topic : services.metadata().getTopics()) {
      for (OpenStream stream : topic.getOpenStreams()) {
        if (assignments.getStatus(stream).getLacksProducerState()) {
          ArrayDeque<Long> streamIds =
              previous.getOrDefault(stream.getStreamId(), new ArrayDeque<>());
          if (streamIds.isEmpty() && mayScan) {
            addAncestorsWithoutCopy(stream, streamIds);
            mayScan = streamIds.size() <= MAX_COMMANDS_PER_INTERVAL;
          }
          sendCommands(stream.getLeaderId(), streamIds);
          unsentIdsByOpenStreamId.put(stream.getStreamId(), streamIds);
        }
      }
    }
  }

  private void addAncestorsWithoutCopy(OpenStream stream, ArrayDeque<Long> streamIds) {
    List<HashInterval> intervals =
        stream.getOperations().stream()
            .filter(PendingOperation::hasOpen)
            .map(operation -> HashInterval.fromProto(operation.getInterval()))
            .toList();
    for (ClosedStream closed : stream.getTopic().getClosedStreams().reversed()) {
      if ((closed.isReleased() || services.brokers().listHolderIds(closed).isEmpty())
          && closed.runs().stream()
              .anyMatch(run -> intervals.stream().anyMatch(run.interval()::overlaps))) {
        streamIds.add(closed.streamId());
      }
    }
  }

  /** The leader skips the streams that its table covers. */
  private void sendCommands(int leaderId, ArrayDeque<Long> streamIds) {
    for (int i = Math.min(streamIds.size(), MAX_COMMANDS_PER_INTERVAL); i > 0; i--) {
      ClosedStream stream = services.metadata().findClosedStream(streamIds.remove());
      if (stream != null && stream.isArchived()) {
        services
            .sender()
            .sendArchiveCommand(
                leaderId,
                stream,
                StreamCommand.Archive.newBuilder()
                    .setAction(StreamCommand.Archive.Action.REPLAY)
                    .setArchiveId(stream.archiveId()));
      }
    }
  }
}
