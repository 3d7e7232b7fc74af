/*
 * Recovery of one stream with three replicas whose disks may lose durable writes.
 *
 * A log is a block count. Any step may be delayed forever. Restarts, rollbacks to a prefix, damage
 * and declarations of loss are unlimited, and a process on a disk that is declared lost
 * stops. The coordinator holds one arbitrarily old reply of each replica. Copy commands of
 * earlier coordinators may arrive at any time, so every fenced replica may fetch blocks. The seal
 * depends only on replies, so it is the last step without loss of generality.
 *
 * Each BUG_ switch removes one rule. bin/check-model lists the property that it must violate.
 */
#ifndef RECOVERY_BLOCK_COUNT
#define RECOVERY_BLOCK_COUNT 1
#endif

#define ALL 0
/* The sealed end includes each acknowledged block that survives on a disk that is not lost. */
#define SURVIVAL 1
/* An acknowledged block is omitted only with possible_loss, or after an undetected rollback. */
#define REPORTED_LOSS 2
#ifndef PROPERTY
#define PROPERTY ALL
#endif
#define CHECK(property, condition) assert((PROPERTY != ALL && PROPERTY != property) || (condition))

#define REPLICA_COUNT 3
#define MAJORITY_COUNT 2
#define LEADER 0
#define NONE 255
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MEDIAN(a, b, c) MAX(MIN(a, b), MIN(MAX(a, b), c))
#define COUNT(predicate) (predicate(0) + predicate(1) + predicate(2))

/* The running process: the named incarnation, a later one of its lineage, or any other. */
mtype = { NAMED, SAME_LINEAGE, OTHER_LINEAGE };

mtype incarnation[REPLICA_COUNT] = NAMED;
bool is_unnamed[REPLICA_COUNT];
bool is_fenced[REPLICA_COUNT];
bool is_damaged[REPLICA_COUNT];
bool is_declared_lost[REPLICA_COUNT];
byte durable_count[REPLICA_COUNT];

/* The leader's memory. It sends a block before its own fsync. */
byte block_count;
byte acknowledged_count[REPLICA_COUNT];
byte committed_count;

/* The coordinator. */
byte reply_count[REPLICA_COUNT] = NONE;
bool is_reply_verified[REPLICA_COUNT];
bool is_reply_damaged[REPLICA_COUNT];
bool has_named_leader_reply;
/* FenceRound. A restart or new damage makes the replica's next reply differ from its last one. */
bool is_reply_current[REPLICA_COUNT];
bool is_round_started;
bool is_confirmed[REPLICA_COUNT];
hidden byte sealed_count, is_possible_loss;

/* For the properties only. */
bool has_undetected_rollback;

#define IS_LEADING (incarnation[LEADER] == NAMED && !is_fenced[LEADER])
/* The properties concern only committed blocks, so the search ends where there can be none. */
#define MAY_HAVE_COMMIT (committed_count > 0 || IS_LEADING)
#define SELF _pid

#ifdef BUG_UNNAMED_INCARNATION_ACKNOWLEDGES
#define MAY_ACKNOWLEDGE (!is_fenced[SELF] && (SELF != LEADER || IS_LEADING))
#else
#define MAY_ACKNOWLEDGE \
    (!is_fenced[SELF] && incarnation[SELF] != OTHER_LINEAGE && (SELF != LEADER || IS_LEADING))
#endif

inline clear_leader_memory() {
  if
  :: SELF == LEADER ->
     acknowledged_count[0] = 0; acknowledged_count[1] = 0; acknowledged_count[2] = 0
  :: else
  fi
}

inline restart_process(next_incarnation) {
  incarnation[SELF] = next_incarnation;
  is_reply_current[SELF] = false;
  is_fenced[SELF] = is_fenced[SELF] || durable_count[SELF] > 0;
  clear_leader_memory()
}

inline cancel_round() {
  is_round_started = false;
  is_confirmed[0] = false; is_confirmed[1] = false; is_confirmed[2] = false
}

#ifdef BUG_SECOND_RESTART_VERIFIES
#define INCARNATION_AFTER_KILL SAME_LINEAGE
#else
#define INCARNATION_AFTER_KILL (incarnation[SELF] == OTHER_LINEAGE -> OTHER_LINEAGE : SAME_LINEAGE)
#endif
#define HAS_LONGER_LOG(id) (durable_count[id] > durable_count[SELF])

active [REPLICA_COUNT] proctype replica() provided (!is_declared_lost[SELF] && MAY_HAVE_COMMIT) {
end:
  do
  /* The broker was down when the stream was created. With two such, nothing commits. */
  :: d_step { SELF == 2 && block_count == 0 && !is_fenced[SELF] ->
       is_unnamed[SELF] = true;
       incarnation[SELF] = OTHER_LINEAGE }
  :: d_step { SELF == LEADER && IS_LEADING && block_count < RECOVERY_BLOCK_COUNT -> block_count++ }
  :: d_step { MAY_ACKNOWLEDGE && durable_count[SELF] < block_count ->
       durable_count[SELF]++;
       acknowledged_count[SELF] = (IS_LEADING -> durable_count[SELF] : 0) }
  :: d_step { SELF == LEADER && IS_LEADING ->
       committed_count = MEDIAN(acknowledged_count[0], acknowledged_count[1], acknowledged_count[2]) }

  /* A fence is reported only when the writes before it are durable. */
  :: d_step { SELF != LEADER || !IS_LEADING || durable_count[LEADER] == block_count ->
       is_fenced[SELF] = true;
       clear_leader_memory() }
  :: d_step { is_fenced[SELF] ->
#ifndef BUG_NEW_PROCESS_CONFIRMS
       if
       :: !is_reply_current[SELF] -> cancel_round()
       :: else
       fi;
#endif
       is_reply_current[SELF] = true;
       is_confirmed[SELF] = is_round_started;
       reply_count[SELF] = durable_count[SELF];
       is_reply_damaged[SELF] = is_damaged[SELF];
#ifdef BUG_DAMAGED_COPY_VERIFIED
       is_reply_verified[SELF] = incarnation[SELF] != OTHER_LINEAGE;
#else
       is_reply_verified[SELF] = incarnation[SELF] != OTHER_LINEAGE && !is_damaged[SELF];
#endif
       if
#ifdef BUG_RESTARTED_LEADER_DECIDES
       :: SELF == LEADER -> has_named_leader_reply = is_reply_verified[SELF]
#else
       :: SELF == LEADER -> has_named_leader_reply = incarnation[SELF] == NAMED && !is_damaged[SELF]
#endif
       :: else
       fi }
  :: d_step { is_fenced[SELF] && COUNT(HAS_LONGER_LOG) > 0 -> durable_count[SELF]++ }

  /* A kill, and a reboot. */
  :: d_step { restart_process(INCARNATION_AFTER_KILL) }
#ifdef BUG_REBOOT_FORGETS_LOSS
  :: d_step { is_damaged[SELF] = false; restart_process(OTHER_LINEAGE) }
#else
  :: d_step { restart_process(OTHER_LINEAGE) }
#endif
  /* An undetected rollback drops the fence and the damage flag, and then blocks. */
  :: d_step { has_undetected_rollback = has_undetected_rollback || is_damaged[SELF];
       is_fenced[SELF] = false;
       is_damaged[SELF] = false;
       restart_process(OTHER_LINEAGE) }
  :: d_step { durable_count[SELF] > 0 ->
       durable_count[SELF]--;
       has_undetected_rollback = true;
       restart_process(OTHER_LINEAGE) }
  /* The disk's history reveals a rollback (Lineage.getLossSince), which then counts like damage. */
  :: d_step { durable_count[SELF] > 0 ->
       durable_count[SELF]--;
       is_damaged[SELF] = true;
       restart_process(OTHER_LINEAGE) }
  /* A checksum reveals damage. */
  :: d_step { durable_count[SELF] > 0 ->
       durable_count[SELF]--;
       is_reply_current[SELF] = false;
       is_damaged[SELF] = true;
       is_fenced[SELF] = true;
       clear_leader_memory() }
  od
}

#define HAS_REPLIED(id) (reply_count[id] != NONE)
#define REPLIED_COUNT(id) (HAS_REPLIED(id) -> reply_count[id] : 0)
#define LONGEST_COUNT MAX(REPLIED_COUNT(0), MAX(REPLIED_COUNT(1), REPLIED_COUNT(2)))
#define IS_VERIFIED(id) (is_unnamed[id] || is_reply_verified[id])
#define VERIFIED_COUNT(id) \
    (is_unnamed[id] -> 0 : (is_reply_verified[id] -> reply_count[id] : NONE))
#ifdef BUG_DAMAGE_NOT_REPORTED
#define IS_LOST_OR_DAMAGED(id) is_declared_lost[id]
#else
#define IS_LOST_OR_DAMAGED(id) (!is_unnamed[id] && (is_declared_lost[id] || is_reply_damaged[id]))
#endif

#ifdef BUG_NO_SECOND_ROUND
#define IS_UNCONFIRMED(id) false
#else
#define IS_UNCONFIRMED(id) (HAS_REPLIED(id) && !is_confirmed[id])
#endif

#define HOLDS_OMITTED_BLOCK(id) (durable_count[id] > sealed_count)

/* A seal is only checked, so the search continues with the later seals that are possible. */
inline check_seal() {
  CHECK(SURVIVAL, committed_count <= sealed_count || COUNT(HOLDS_OMITTED_BLOCK) == 0);
  CHECK(REPORTED_LOSS,
      committed_count <= sealed_count || is_possible_loss || has_undetected_rollback)
}

/* Clearing the replica merges states. */
inline declare_lost_if_silent(replica_id) {
  if
  :: !HAS_REPLIED(replica_id) ->
     is_declared_lost[replica_id] = true;
     incarnation[replica_id] = OTHER_LINEAGE;
     is_fenced[replica_id] = true;
     is_damaged[replica_id] = false;
     durable_count[replica_id] = 0
  :: else
  fi
}

/* RecoveryRule. seal.pml covers the copy to a majority and competing proposals. */
active proctype coordinator() {
end:
  do
  /* The median is the longest log of the verified majority with the shortest logs. */
  :: d_step { COUNT(IS_VERIFIED) >= MAJORITY_COUNT ->
       sealed_count = MEDIAN(VERIFIED_COUNT(0), VERIFIED_COUNT(1), VERIFIED_COUNT(2));
       is_possible_loss = false;
       check_seal() }
  :: d_step { has_named_leader_reply ->
       sealed_count = reply_count[LEADER];
       is_possible_loss = false;
       check_seal() }
  /* The operator declares every silent disk lost. One that the stream does not name counts as lost. */
  :: d_step { COUNT(HAS_REPLIED) > 0 && !is_round_started ->
       declare_lost_if_silent(0); declare_lost_if_silent(1); declare_lost_if_silent(2);
       is_round_started = true }
  :: d_step { is_round_started && COUNT(IS_UNCONFIRMED) == 0 ->
       sealed_count = LONGEST_COUNT;
       is_possible_loss = COUNT(IS_LOST_OR_DAMAGED) >= MAJORITY_COUNT;
#ifdef BUG_PRESENT_DISKS_EXCUSE_LOSS
       is_possible_loss = is_possible_loss && COUNT(HAS_REPLIED) < REPLICA_COUNT;
#endif
       check_seal() }
#ifdef BUG_TIMEOUT_REPLACES_REPLY
  :: d_step { COUNT(HAS_REPLIED) >= MAJORITY_COUNT ->
       sealed_count = LONGEST_COUNT;
       is_possible_loss = false;
       check_seal() }
#endif
  od
}
