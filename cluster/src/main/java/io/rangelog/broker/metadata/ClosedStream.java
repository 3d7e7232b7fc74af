package io.rangelog.broker.metadata;

import io.rangelog.protocol.HashInterval;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.proto.IntervalPosition;
import java.util.List;

/**
 * A stream whose end and runs are final, unless an operator accepts the loss of its blocks.
 *
 * @param completeReplicas the replicas that reported holding every block. They are replicated so
 *     that a new coordinator need not contact the whole history.
 * @param replicaListVersion counts the changes of {@code replicas}
 * @param lossEpoch the topic's loss epoch when the end and the runs were decided
 * @param sizeBytes of the record blocks of one copy, or 0 until a replica has reported it
 * @param openElapsedNanos 0 if an earlier release stored the stream in a snapshot
 * @param idleNanos a lower bound of the time from the last record to the closing
 * @param archiveId of the verified objects that hold the stream, or 0. With one, {@code replicas}
 *     may be few or none.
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
    long closeWallClockNanos,
    long lossEpoch,
    long sizeBytes,
    long openElapsedNanos,
    long idleNanos,
    long archiveId) {
  public boolean isArchived() {
    return archiveId != 0;
  }

  /** Returns whether the stream exists only in the archive. */
  public boolean isReleased() {
    return replicas.isEmpty();
  }

  public ArchiveRef getArchive() {
    return new ArchiveRef(streamId, archiveId);
  }

  public boolean isComplete() {
    return completeReplicas.size() == replicas.size();
  }

  /** Returns a position at or above each record, also a lost one, or 0 if there is none. */
  public long computeLastRecordPosition() {
    return runs.stream().mapToLong(Run::lastRecordPosition).max().orElse(0);
  }

  /**
   * Returns the runs, with the last records that a complete copy has reported for their keys. A
   * recovery knows only that of the whole stream. A copy knows nothing of lost records.
   */
  public List<Run> limitLastRecords(List<IntervalPosition> lastRecords) {
    if (lastRecords.isEmpty() || runs.stream().anyMatch(Run::lost)) {
      return runs;
    }
    IntervalMap<Long> positionMap = new IntervalMap<>();
    positionMap.put(HashInterval.ALL, Long.MAX_VALUE);
    lastRecords.forEach(
        last -> positionMap.put(HashInterval.fromProto(last.getInterval()), last.getPosition()));
    return runs.stream()
        .map(
            run ->
                run.limitLastRecord(
                    positionMap.getEntries(run.interval()).stream()
                        .mapToLong(IntervalMap.Entry::value)
                        .max()
                        .orElseThrow()))
        .toList();
  }

  /** Returns a copy with {@code newReplicas}, of which those in {@code complete} are complete. */
  ClosedStream withReplicas(List<ReplicaId> newReplicas, List<ReplicaId> complete) {
    return withCopies(newReplicas, complete, archiveId);
  }

  ClosedStream withArchive(long newArchiveId) {
    return withCopies(replicas, completeReplicas, newArchiveId);
  }

  private ClosedStream withCopies(
      List<ReplicaId> newReplicas, List<ReplicaId> complete, long newArchiveId) {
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
        closeWallClockNanos,
        lossEpoch,
        sizeBytes,
        openElapsedNanos,
        idleNanos,
        newArchiveId);
  }

  ClosedStream withSize(long newSizeBytes, long newIdleNanos, List<Run> newRuns) {
    return new ClosedStream(
        streamId,
        topicId,
        replicas,
        completeReplicas,
        replicaListVersion,
        leaderIncarnation,
        endPosition,
        newRuns,
        closeElapsedNanos,
        closeWallClockNanos,
        lossEpoch,
        newSizeBytes,
        openElapsedNanos,
        newIdleNanos,
        archiveId);
  }

  /** Returns a copy with a closure that no replica has confirmed, and that overrides theirs. */
  ClosedStream withClosure(
      long newEndPosition, List<Run> newRuns, long newLossEpoch, long newListVersion) {
    return new ClosedStream(
        streamId,
        topicId,
        replicas,
        /* completeReplicas= */ List.of(),
        newListVersion,
        leaderIncarnation,
        newEndPosition,
        newRuns,
        closeElapsedNanos,
        closeWallClockNanos,
        newLossEpoch,
        /* sizeBytes= */ 0,
        openElapsedNanos,
        /* idleNanos= */ 0,
        archiveId);
  }
}
