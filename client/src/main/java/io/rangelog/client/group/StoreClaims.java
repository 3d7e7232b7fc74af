package io.rangelog.client.group;

import io.rangelog.client.Checkpoint;
import io.rangelog.protocol.IntervalMap;
import io.rangelog.protocol.cursor.Timeline;
import java.util.HashSet;
import java.util.Set;

/**
 * What a worker's claims in its checkpoint store have found, until the coordinator knows it. The
 * worker's lock guards it.
 */
final class StoreClaims {
  /**
   * The part of a heartbeat that comes from claims.
   *
   * @param maxSeenGeneration of all assignments, and of the checkpoints that refused a claim
   */
  record Report(
      long maxSeenGeneration,
      boolean claimRefused,
      boolean resetApplied,
      long replacedCursorHash,
      long storeId,
      long correctionCount) {}

  private final InputReaders readers;

  /** Of rows in the store. No claim is made until the topic's timeline has been looked up. */
  private final Set<Timeline> unknownTimelines = new HashSet<>();

  /** Of rows that were read before a lookup, so the reader's timeline is at least as recent. */
  private final Set<Timeline> supersededTimelines = new HashSet<>();

  private long maxSeenGeneration;
  private boolean claimRefused;

  /** The store has applied the group's reset, and the coordinator may not know. */
  private boolean resetApplied;

  // Both come from the last claim that the store has applied.
  private long replacedCursorHash;
  private long storeId;

  /**
   * Counts the claims that have found other positions in the store than this worker expected. It
   * reads nothing until it has reported them: if a record kills each worker before its first
   * periodic heartbeat, the cluster's copy of the cursor would otherwise stay wrong for good.
   */
  private long correctionCount;

  private long reportedCorrectionCount;

  StoreClaims(InputReaders readers) {
    this.readers = readers;
  }

  boolean needsClaim() {
    return readers.getFirst().needsClaim() && !claimRefused && unknownTimelines.isEmpty();
  }

  /** Ends a claim of the present assignment, which the store has applied or refused. */
  void completeClaim(Assignment claimed, CheckpointClaim claim) {
    Checkpoint checkpoint = claim.getResult();
    if (!claim.getUnknownTimelines().isEmpty()) {
      unknownTimelines.addAll(claim.getUnknownTimelines());
    } else if (checkpoint == null) {
      claimRefused = true;
      maxSeenGeneration = Math.max(maxSeenGeneration, claim.getMaxStoredGeneration());
    } else {
      if (claimed.reset() != null) {
        resetApplied = true;
        replacedCursorHash = claim.getReplacedCursorHash();
      }
      storeId = claim.getStoreId();
      SliceReader reader = readers.getFirst();
      IntervalMap<Long> expectedPositions = reader.getCommittedPositions();
      reader.startAtCheckpoint(checkpoint);
      readers.rewindAfterFork();
      if (!reader.getCommittedPositions().equals(expectedPositions)) {
        correctionCount++;
      }
    }
  }

  Set<Timeline> getUnknownTimelines() {
    return Set.copyOf(unknownTimelines);
  }

  Set<Timeline> getSupersededTimelines() {
    return Set.copyOf(supersededTimelines);
  }

  void supersedeTimelines(Set<Timeline> storedTimelines) {
    unknownTimelines.removeAll(storedTimelines);
    supersededTimelines.addAll(storedTimelines);
  }

  boolean hasUnreportedCorrection() {
    return correctionCount != reportedCorrectionCount;
  }

  boolean needsHeartbeat() {
    return resetApplied || hasUnreportedCorrection() || !unknownTimelines.isEmpty();
  }

  Report createReport() {
    return new Report(
        maxSeenGeneration,
        claimRefused,
        resetApplied,
        replacedCursorHash,
        storeId,
        correctionCount);
  }

  /** The coordinator has answered {@code sent} with an assignment of {@code generation}. */
  void confirmReport(Report sent, long generation) {
    maxSeenGeneration = Math.max(maxSeenGeneration, generation);
    resetApplied &= !sent.resetApplied();
    reportedCorrectionCount = sent.correctionCount();
  }

  void startGeneration() {
    claimRefused = false;
  }

  void endSession() {
    claimRefused = false;
    resetApplied = false;
    storeId = 0;
  }
}
