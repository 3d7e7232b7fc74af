package io.rangelog.broker.metadata;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What one command changed, which tells the coordinator what to send. Later commands may already
 * have applied when the coordinator reads it.
 *
 * @param assignedStreamIds streams whose assignment version rose
 * @param closedStreamIds streams that were closed, or whose replicas changed after that
 */
public record Effects(
    Set<Long> changedTopicIds,
    Set<Long> assignedStreamIds,
    Set<Long> closedStreamIds,
    List<DeletedStream> deletedStreams) {
  /** A stream that was removed from the metadata. */
  public record DeletedStream(
      long streamId, long topicId, List<ReplicaId> replicas, boolean wasOpen) {}

  public static Effects createEmpty() {
    return new Effects(
        new LinkedHashSet<>(), new LinkedHashSet<>(), new LinkedHashSet<>(), new ArrayList<>());
  }
}
