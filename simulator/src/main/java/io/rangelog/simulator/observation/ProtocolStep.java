package io.rangelog.simulator.observation;

/** An observable step of the protocols. Campaigns count all steps, and faults wait for triggers. */
public enum ProtocolStep {
  PREPARE_COMMAND(true),
  END_MARKER(true),
  OPEN_MARKER(true),
  SPLIT_MARKER(true),
  MERGE_MARKER(true),
  BARRIER_MARKER(true),
  COMPLETION_REPORT(true),
  /** A leader reported the position of an end marker that it has not committed yet. */
  END_PROMISED(true),
  SEAL_APPLIED(true),
  FENCE_COMMAND(true),
  FENCED_REPORT(true),
  COPY_COMMAND(true),
  STREAM_CLOSED(true),
  RECORD_BLOCK(true),
  TRANSFER_REQUEST(true),
  PRODUCE_REJECTION(true),
  COORDINATOR_START(true),
  RAFT_MEMBERSHIP_CHANGE(true),
  STREAM_REMOVED(true),
  RAFT_SNAPSHOT_CHUNK(false),
  RAFT_LEADERSHIP_TRANSFER(false),
  SNAPSHOT_RESTORE(false),
  LEADER_SUSPECTED_REPORT(false),
  UNKNOWN_REPORT(false),
  INCOMPLETE_REPORT(false),
  /** A broker was searched for a copy of a stream whose loss has been accepted. */
  ABSENT_REPORT(false),
  REPLICAS_REPAIRED(true),
  /** A closed stream lists the same brokers as before, one of them with a new disk ID. */
  REPLICA_DISK_REPLACED(false),
  /** A broker started with another disk ID than its previous process had. */
  NEW_DISK_ID(false),
  DAMAGED_STREAM_RECOVERED(false),
  BLOCK_REPAIR(false),
  TOPIC_DELETED(true),
  /** A closed stream has a block above its end, which therefore does not count. */
  BLOCK_ABOVE_CLOSED_END(false),
  /** Recovery sealed a segment at its start, above the stream's recovered end. */
  RUN_ABOVE_CLOSED_END(false),
  /** The source of a sealed handoff was recovered without its end marker. */
  END_MARKER_MISSING(true),
  /** A record was appended again because an earlier occurrence was cut off. */
  RECORD_REAPPENDED(false),
  /** A forwarder sent frames of produce channels to a leader, or a leader sent it their answers. */
  FORWARDED_FRAMES(true),
  /** A relay passed frames of consume channels on to a client. */
  RELAYED_FRAMES(true),
  DUPLICATE_OUTCOME(false),
  STALE_SEQUENCE_OUTCOME(false),
  OWNERSHIP_REDIRECT(false),
  REPLICA_REDIRECT(false),
  CURSOR_EXPIRED(false),
  /** A coordinator received moves from the placement planner. */
  PLANNER_ASSIGNMENT(false),
  /** Some of them relieve a saturated leader. The step's broker is that of the planner. */
  PLANNER_RELIEF(false);

  private final boolean trigger;

  ProtocolStep(boolean trigger) {
    this.trigger = trigger;
  }

  public boolean isTrigger() {
    return trigger;
  }
}
