package io.rangelog.broker.metadata;

import static io.rangelog.protocol.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rangelog.broker.metadata.proto.Change;
import java.util.ArrayList;
import java.util.List;

/** Applies the changes to closed streams: completion, repair and retention. */
final class ClosedStreamChanges {
  private final ShardMetadata metadata;
  private final StreamEditor editor;
  private final long wallClockNanos;

  ClosedStreamChanges(ShardMetadata metadata, StreamEditor editor, long wallClockNanos) {
    this.metadata = metadata;
    this.editor = editor;
    this.wallClockNanos = wallClockNanos;
  }

  void markReplica(Change.MarkReplica change) {
    ClosedStream stream = metadata.findClosedStream(change.getStreamId());
    if (stream == null) {
      return;
    }
    ReplicaId replica = ReplicaId.fromProto(change.getReplica());
    List<ReplicaId> complete = new ArrayList<>(stream.completeReplicas());
    complete.remove(replica);
    if (change.getComplete()) {
      complete.add(replica);
    }
    editor.updateStream(stream.withReplicas(stream.replicas(), complete));
  }

  void replaceReplicas(Change.ReplaceReplicas change) {
    ClosedStream stream = metadata.findClosedStream(change.getStreamId());
    if (stream != null
        && (change.getExpectedArchiveId() == 0
            || change.getExpectedArchiveId() == stream.archiveId())
        && stream.replicas().equals(ReplicaId.fromProtos(change.getExpectedReplicasList()))) {
      editor.updateStream(
          stream.withReplicas(
              metadata.replicaLists.internList(ReplicaId.fromProtos(change.getReplicasList())),
              stream.completeReplicas()));
    }
  }

  void expireStream(Change.ExpireStream change) {
    ClosedStream stream = metadata.findClosedStream(change.getStreamId());
    if (stream == null) {
      return;
    }
    Topic topic = requireNonNull(metadata.findTopic(stream.topicId()));
    // Checked here too, because the retention may have been raised since the proposal.
    long newerSizeBytes =
        change.hasNewerSizeBytes()
            ? change.getNewerSizeBytes()
            : topic.getClosedSizeBytes() + change.getOpenSizeBytes() - stream.sizeBytes();
    if (Retention.isExpired(topic, stream, metadata.elapsedNanos, wallClockNanos)
        || Retention.isSizeRetained(topic, newerSizeBytes)) {
      topic.getSealLog().trimBefore(stream.endPosition());
    } else if (!change.hasNewerSizeBytes() || !Retention.isDisposable(topic, stream)) {
      return;
    }
    removeStream(topic, stream);
  }

  /** Deletes an expired stream, and raises the floors above its records. */
  void removeStream(Topic topic, ClosedStream stream) {
    for (Run run : stream.runs()) {
      topic.runIndex.remove(run);
      // Positions above the last record are empty, so a caught-up cursor does not expire (I2).
      long floor = Math.min(run.endPosition(), run.lastRecordPosition());
      if (floor > run.startPosition()) {
        topic.floors.update(run.interval(), 0L, previous -> Math.max(previous, floor));
      }
    }
    editor.deleteStream(topic, stream.streamId(), stream.replicas());
    topic.removeClosedStream(stream);
    stream.runs().forEach(run -> checkExpired(topic, run));
  }

  private static void checkExpired(Topic topic, Run run) {
    long position = Math.min(run.endPosition(), run.lastRecordPosition()) - 1;
    checkInvariant(
        position < run.startPosition()
            || topic.locate(run.interval(), position).stream()
                .allMatch(entry -> entry.value().expired()),
        "I2",
        () ->
            "position %d is served, although the last record of %s is deleted"
                .formatted(position, run));
  }

  void setStreamSize(Change.SetStreamSize change) {
    ClosedStream stream = metadata.findClosedStream(change.getStreamId());
    if (stream != null) {
      // Lost records may be younger than the last one that a copy holds.
      boolean isAgeKnown =
          stream.computeLastRecordPosition() > 0 && stream.runs().stream().noneMatch(Run::lost);
      List<Run> runs = stream.limitLastRecords(change.getLastRecordsList());
      if (!runs.equals(stream.runs())) {
        Topic topic = requireNonNull(metadata.findTopic(stream.topicId()));
        stream.runs().forEach(topic.runIndex::remove);
        runs.forEach(topic.runIndex::add);
      }
      editor.updateStream(
          stream.withSize(change.getSizeBytes(), isAgeKnown ? change.getIdleNanos() : 0, runs));
    }
  }
}
