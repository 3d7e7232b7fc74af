package io.rangelog.bench.scenario;

/**
 * A protocol step that can trigger a fault. Each is a frame that one broker has sent and the other
 * has not yet received. For an operation, the phases are:
 *
 * <ul>
 *   <li>ASSIGN: the coordinator sends the committed operation to the leader.
 *   <li>COVERAGE: the leader asks a follower to fetch producer state.
 *   <li>MARKER: the leader replicates the marker.
 *   <li>COMMIT: the leader tells a follower that the marker is committed.
 *   <li>REPORT: the leader reports the completion.
 *   <li>SEALED: the coordinator has committed the seal, and withdraws the operation.
 * </ul>
 */
public enum SealStep {
  /** A leader replicates records. It is no part of a seal, and selects a stream with traffic. */
  RECORD_BLOCK,
  SPLIT_ASSIGN,
  SPLIT_MARKER,
  SPLIT_COMMIT,
  SPLIT_REPORT,
  SPLIT_SEALED,
  MERGE_ASSIGN,
  MERGE_MARKER,
  MERGE_COMMIT,
  MERGE_REPORT,
  MERGE_SEALED,
  PREPARE_ASSIGN,
  PREPARE_COVERAGE,
  PREPARE_REPORT,
  END_ASSIGN,
  END_MARKER,
  END_COMMIT,
  END_REPORT,
  END_SEALED,
  OPEN_ASSIGN,
  OPEN_COVERAGE,
  OPEN_MARKER,
  OPEN_COMMIT,
  OPEN_REPORT,
  /** The first fence command of a recovery. */
  RECOVERY_FENCE,
  /** The first reply after it. */
  RECOVERY_FENCED,
  RECOVERY_COPY,
  /** The coordinator has committed the closure of a fenced stream. */
  RECOVERY_CLOSE
}
