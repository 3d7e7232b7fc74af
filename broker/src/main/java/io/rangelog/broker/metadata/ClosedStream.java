package io.rangelog.broker.metadata;

import java.util.List;

/**
 * A stream whose end and runs are final. Only its replica list still changes.
 *
 * @param completeReplicas the replicas that reported holding every block. They are replicated so
 *     that a new coordinator need not contact the whole history.
 * @param replicaListVersion counts the changes of {@code replicas}
 */
public record ClosedStream(
    long streamId,
    long topicId,
    List<ReplicaId> replicas,
    List<ReplicaId> completeReplicas,
    long replicaListVersion,
    long leaderIncarnation,
    long endPosition,
    List<Run> runs,
    long closeElapsedNanos,
    long closeWallClockNanos) {
  public boolean isComplete() {
    return completeReplicas.size() == replicas.size();
  }

  /** Returns a copy with {@code newReplicas}, of which those in {@code complete} are complete. */
  ClosedStream withReplicas(List<ReplicaId> newReplicas, List<ReplicaId> complete) {
    return new ClosedStream(
        streamId,
        topicId,
        newReplicas,
        complete.containsAll(newReplicas)
            ? newReplicas
            : newReplicas.stream().filter(complete::contains).toList(),
        newReplicas.equals(replicas) ? replicaListVersion : replicaListVersion + 1,
        leaderIncarnation,
        endPosition,
        runs,
        closeElapsedNanos,
        closeWallClockNanos);
  }
}
