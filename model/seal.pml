/*
 * Fence, recovery and handoff of one stream with three replicas, seen from one hash interval.
 *
 * The interval is handed to the stream, receives records, is handed away, and may return. Other
 * streams appear only as metadata: each is another instance of this model, which starts with an
 * Open at an arbitrary position. Any step may be delayed forever, which models pauses, partitions,
 * lost messages and a stale leader. Crashes are unlimited.
 *
 * All replicas hold prefixes of one block sequence, so a log is a block count. Senders repeat their
 * state, so a channel is the set of values sent so far, of which a receiver takes any.
 *
 * Each BUG_ switch removes one rule. bin/check-model lists the property that it must violate.
 */
#ifndef MAX_BLOCK_COUNT
#define MAX_BLOCK_COUNT 3
#endif

#define REPLICA_COUNT 3
#define MAJORITY_COUNT 2
#define COORDINATOR_COUNT 2
#define LEADER 0
#define NONE 255
/* Another stream that hands the interval over has advanced by this many positions, or by none. */
#define FOREIGN_SPAN 2
#define MAX_RUN_COUNT (MAX_BLOCK_COUNT / 2 + 1)

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MEDIAN(a, b, c) MAX(MIN(a, b), MIN(MAX(a, b), c))

/* Block kinds. OPEN and END are also the kinds of operations. */
mtype = { OPEN, END, RECORD, OTHER_RECORD };
/* Replica states. FENCING is fenced, before the fsync that allows the report. */
mtype = { ABSENT, ACTIVE, FENCING, FENCED };

/* The leader's block sequence, from index 1. */
byte block_count;
mtype block_kind[MAX_BLOCK_COUNT + 1];
byte block_position[MAX_BLOCK_COUNT + 1];
byte marker_start_position[MAX_BLOCK_COUNT + 1];
byte committed_count;
bool has_other_intervals;

/* StreamReplica. */
mtype state[REPLICA_COUNT] = ABSENT;
bool is_stored[REPLICA_COUNT]; /* The stream's metadata is durable. */
byte last_count[REPLICA_COUNT];
byte durable_count[REPLICA_COUNT];

/* Messages. A replica has reported each count from first_reported_count to durable_count. */
byte acknowledged_count[REPLICA_COUNT];
byte first_reported_count[REPLICA_COUNT] = NONE;
byte copy_count;
byte proposed_count[COORDINATOR_COUNT] = NONE;

/* The shard's Raft state. The latest operation stays deliverable after a recovery removed it. */
bool is_owner;
byte segment_start_position;
byte operation_count;
mtype operation_kind;
byte operation_start_position;
bool is_operation_pending;
byte closed_count = NONE;
byte run_count;
byte run_start_position[MAX_RUN_COUNT];
byte run_end_position[MAX_RUN_COUNT];

/* LeaderOperations. */
byte marker_count;
byte last_marker_index;

#define IS_CLOSED (closed_count != NONE)
#define IS_LEADING (state[LEADER] == ACTIVE)
#define CAN_APPEND (IS_LEADING && block_count < MAX_BLOCK_COUNT)
#define MAJORITY_DURABLE_COUNT MEDIAN(durable_count[0], durable_count[1], durable_count[2])

#include "properties.pml"

/*
 * StreamLeader.advanceCommit. Acknowledgements arrive at once, which is the worst case: a later
 * arrival commits no more, and every use of committed_count may itself be delayed.
 */
inline acknowledge_blocks(id, count) {
  if
  :: IS_LEADING && state[id] == ACTIVE ->
     acknowledged_count[id] = count;
     committed_count = MAX(committed_count,
         MEDIAN(acknowledged_count[0], acknowledged_count[1], acknowledged_count[2]))
  :: else
  fi
}

inline write_block(id) {
  last_count[id]++;
#ifdef BUG_ACKNOWLEDGEMENT_BEFORE_FSYNC
  acknowledge_blocks(id, last_count[id])
#endif
}

inline append_block(kind, min_position) {
  block_count++;
  block_kind[block_count] = kind;
  block_position[block_count] = MAX(min_position, block_position[block_count - 1] + 1);
  write_block(LEADER)
}

inline stop_role(id, next_state) {
  state[id] = next_state;
  if
  :: id == LEADER ->
     acknowledged_count[0] = 0; acknowledged_count[1] = 0; acknowledged_count[2] = 0
  :: else
  fi
}

inline report_fence(id) {
  first_reported_count[id] = MIN(first_reported_count[id], durable_count[id])
}

active proctype leader() {
  if
  :: has_other_intervals = true
  :: has_other_intervals = false
  fi;
  do
  /* The first Assign creates the stream, unless a fence or a restart came first. */
  :: d_step { state[LEADER] == ABSENT && operation_count + has_other_intervals > 0 ->
       state[LEADER] = ACTIVE }
  :: d_step { CAN_APPEND && block_kind[last_marker_index] == OPEN -> append_block(RECORD, 0) }
  :: d_step { CAN_APPEND && has_other_intervals -> append_block(OTHER_RECORD, 0) }
  :: d_step { CAN_APPEND && marker_count < operation_count ->
       append_block(operation_kind, operation_start_position + 1);
       marker_start_position[block_count] = operation_start_position;
       last_marker_index = block_count;
       marker_count++ }
  od
}

/* The replicas are processes 1 to 3. */
#define SELF (_pid - 1)
#define CAN_FETCH_FROM(source) \
    (state[SELF] == FENCED && last_count[SELF] < last_count[source] \
        && last_count[SELF] < MAX(copy_count, (IS_CLOSED -> closed_count : 0)))

/* BlockFetcher and TransferServer. The source also serves unsynced blocks, and fences itself. */
inline fetch_block(source) {
  if
  :: state[source] == ACTIVE -> stop_role(source, FENCING)
  :: else
  fi;
  last_count[SELF]++
}

active [REPLICA_COUNT] proctype replica() {
  do
  /* A follower takes STREAM_START, and then the next block. Both may outlive their sender. */
  :: d_step { SELF != LEADER && state[SELF] == ABSENT && state[LEADER] != ABSENT ->
       state[SELF] = ACTIVE }
  :: d_step { SELF != LEADER && state[SELF] == ACTIVE && last_count[SELF] < block_count ->
       write_block(SELF) }
  :: d_step { state[SELF] == ACTIVE && !is_stored[SELF] -> is_stored[SELF] = true }
  :: d_step { durable_count[SELF] < last_count[SELF] ->
       is_stored[SELF] = true;
       durable_count[SELF]++;
       acknowledge_blocks(SELF, durable_count[SELF]) }

  /* Fence, Copy, Close or the replica's own decision. An unknown stream is created fenced. */
#ifdef BUG_NO_FENCE
  :: d_step { state[SELF] == ACTIVE -> report_fence(SELF) }
#endif
  :: d_step { state[SELF] == ABSENT || state[SELF] == ACTIVE ->
       stop_role(SELF, FENCING);
#ifdef BUG_FENCE_REPORT_BEFORE_FSYNC
       report_fence(SELF)
#endif
     }
  :: d_step { state[SELF] == FENCING && durable_count[SELF] == last_count[SELF] ->
       is_stored[SELF] = true;
       state[SELF] = FENCED;
       report_fence(SELF) }
  :: d_step { CAN_FETCH_FROM((SELF + 1) % REPLICA_COUNT) ->
       fetch_block((SELF + 1) % REPLICA_COUNT) }
  :: d_step { CAN_FETCH_FROM((SELF + 2) % REPLICA_COUNT) ->
       fetch_block((SELF + 2) % REPLICA_COUNT) }

  /*
   * A crash and restart drop the unsynced writes. A stream that is on disk starts fenced. One that
   * is not may start again on a follower, but not on the leader, whose incarnation has changed.
   */
  :: d_step { state[SELF] != ABSENT ->
       last_count[SELF] = durable_count[SELF];
       if
       :: !is_stored[SELF] && SELF != LEADER -> state[SELF] = ABSENT
#ifdef BUG_RESTART_WITHOUT_FENCE
       :: is_stored[SELF] && SELF != LEADER -> state[SELF] = ACTIVE
#endif
       :: state[SELF] == FENCED
       :: else -> stop_role(SELF, FENCING)
       fi }
  od
}

/* SealChanges.sealHandoff and recoverStream: ends the active segment and starts its successor. */
inline seal_segment(end_position) {
  check_seal(end_position);
  run_start_position[run_count] = segment_start_position;
  run_end_position[run_count] = end_position;
  run_count++;
  segment_start_position = end_position;
  is_owner = false
}

inline add_operation(kind, start_position) {
  operation_count++;
  operation_kind = kind;
  operation_start_position = start_position;
  is_operation_pending = true
}

inline open_segment(start_position) {
  segment_start_position = start_position;
  is_owner = true;
  add_operation(OPEN, segment_start_position)
}

#ifdef BUG_SEAL_AT_UNCOMMITTED_MARKER
#define IS_MARKER_REPORTED (marker_count == operation_count)
#else
#define IS_MARKER_REPORTED (marker_count == operation_count && last_marker_index <= committed_count)
#endif

/* The handoff commands. Any coordinator proposes them, and applying one is a compare-and-set. */
active proctype handoff() {
  do
  /* A new topic, or a handoff to this stream, or a handoff away whose target was abandoned. */
  :: d_step { !IS_CLOSED && !is_owner -> open_segment(segment_start_position) }
  :: d_step { !IS_CLOSED && !is_owner -> open_segment(segment_start_position + FOREIGN_SPAN) }
  /* The target's Prepare is complete. A range has at most one pending operation. */
  :: d_step { is_owner && !is_operation_pending -> add_operation(END, 0) }
  :: d_step { is_operation_pending && IS_MARKER_REPORTED ->
       is_operation_pending = false;
       if
       :: operation_kind == END -> seal_segment(block_position[last_marker_index])
       :: else
       fi }
  /* StreamEditor.closeIfUnused closes without a fence. */
  :: d_step { !IS_CLOSED && !is_owner && !has_other_intervals && run_count > 0 ->
       closed_count = last_marker_index }
  od
}

hidden byte recovered_position;

#define COORDINATOR (_pid - REPLICA_COUNT - 2)
#define COUNT_REPLIES_FROM(count) \
    ((reply[0] != NONE && reply[0] >= (count)) + (reply[1] != NONE && reply[1] >= (count)) \
        + (reply[2] != NONE && reply[2] >= (count)))

/* Takes any report that the replica has sent, or none. */
inline receive_reply(id) {
  if
  :: reply[id] = NONE
  :: first_reported_count[id] != NONE ->
     reply[id] = first_reported_count[id];
     do
     :: reply[id] < durable_count[id] -> reply[id]++
     :: break
     od
  fi
}

/* RecoveryDriver.advance and SealChanges.recoverStream. A deposed coordinator keeps running. */
active [COORDINATOR_COUNT] proctype coordinator() {
  byte reply[REPLICA_COUNT];
  byte end_count;
  do
  :: atomic {
       /* The coordinators are symmetric, so the first proposal is always that of the first. */
       !IS_CLOSED && proposed_count[COORDINATOR] == NONE &&
           (COORDINATOR == 0 || proposed_count[0] != NONE) ->
       receive_reply(0); receive_reply(1); receive_reply(2);
       d_step {
#ifdef BUG_SHORTEST_LOG
         end_count = MIN(reply[0], MIN(reply[1], reply[2]));
#else
         /* The longest log of the majority with the shortest logs. NONE sorts last. */
         end_count = MEDIAN(reply[0], reply[1], reply[2]);
#endif
         if
         :: COUNT_REPLIES_FROM(0) < MAJORITY_COUNT
#ifndef BUG_NO_COPY
         :: COUNT_REPLIES_FROM(0) >= MAJORITY_COUNT &&
                COUNT_REPLIES_FROM(end_count) < MAJORITY_COUNT ->
            copy_count = MAX(copy_count, end_count)
#endif
         :: else -> proposed_count[COORDINATOR] = end_count
         fi;
         reply[0] = 0; reply[1] = 0; reply[2] = 0; end_count = 0 } }
  :: d_step {
#ifdef BUG_NO_COMPARE_AND_SET
       proposed_count[COORDINATOR] != NONE ->
#else
       proposed_count[COORDINATOR] != NONE && !IS_CLOSED ->
#endif
       check_closure(proposed_count[COORDINATOR]);
       closed_count = proposed_count[COORDINATOR];
       is_operation_pending = false;
       if
       :: is_owner ->
          recovered_position = block_position[closed_count];
#ifndef BUG_SEAL_BELOW_SEGMENT_START
          recovered_position = MAX(recovered_position, segment_start_position);
#endif
          seal_segment(recovered_position)
       :: else
       fi;
#ifndef BUG_NO_COMPARE_AND_SET
       /* The losing proposal has no effect, and forgetting it merges equivalent states. */
       proposed_count[0] = NONE; proposed_count[1] = NONE
#endif
     }
  od
}

#include "subscriber.pml"
