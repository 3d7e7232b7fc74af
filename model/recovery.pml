/*
 * Recovery of one stream with three replicas whose disks may lose durable writes.
 *
 * A log is a block count. Any step may be delayed forever. Restarts, rollbacks to a prefix, damage
 * and declarations of loss are unlimited, and a process on a disk that is declared lost keeps
 * running. The coordinator holds one arbitrarily old reply of each replica. Copy commands of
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
byte sealed_count = NONE;
bool is_possible_loss;

/* For the properties only: the blocks that a disk has held without interruption since its reply. */
byte retained_count[REPLICA_COUNT];
bool has_undetected_rollback;

#define IS_SEALED (sealed_count != NONE)
#define IS_LEADING (incarnation[LEADER] == NAMED && !is_fenced[LEADER])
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
  is_fenced[SELF] = is_fenced[SELF] || durable_count[SELF] > 0;
  clear_leader_memory()
}

inline drop_last_block() {
  durable_count[SELF]--;
  retained_count[SELF] = MIN(retained_count[SELF], durable_count[SELF])
}

#ifdef BUG_SECOND_RESTART_VERIFIES
#define INCARNATION_AFTER_KILL SAME_LINEAGE
#else
#define INCARNATION_AFTER_KILL (incarnation[SELF] == OTHER_LINEAGE -> OTHER_LINEAGE : SAME_LINEAGE)
#endif
#define HAS_LONGER_LOG(id) (durable_count[id] > durable_count[SELF])

active [REPLICA_COUNT] proctype replica() provided (!IS_SEALED) {
end:
  do
  /* The broker was down when the stream was created. */
  :: d_step { SELF != LEADER && block_count == 0 && !is_fenced[SELF] ->
       is_unnamed[SELF] = true;
       incarnation[SELF] = OTHER_LINEAGE }
  :: d_step { SELF == LEADER && IS_LEADING && block_count < RECOVERY_BLOCK_COUNT -> block_count++ }
  :: d_step { MAY_ACKNOWLEDGE && durable_count[SELF] < block_count ->
       durable_count[SELF]++;
       retained_count[SELF] = durable_count[SELF];
       acknowledged_count[SELF] = (IS_LEADING -> durable_count[SELF] : 0) }
  :: d_step { SELF == LEADER && IS_LEADING ->
       committed_count = MEDIAN(acknowledged_count[0], acknowledged_count[1], acknowledged_count[2]) }

  /* A fence is reported only when the writes before it are durable. */
  :: d_step { SELF != LEADER || !IS_LEADING || durable_count[LEADER] == block_count ->
       is_fenced[SELF] = true;
       clear_leader_memory() }
  :: d_step { is_fenced[SELF] ->
       reply_count[SELF] = durable_count[SELF];
       retained_count[SELF] = durable_count[SELF];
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
  :: d_step { is_fenced[SELF] && COUNT(HAS_LONGER_LOG) > 0 ->
       durable_count[SELF]++;
#ifdef COUNT_UNREPORTED_FETCHES
       /* Violates SURVIVAL: see docs/verification.md. */
       retained_count[SELF] = durable_count[SELF]
#endif
     }

  /* A kill, and a reboot. */
  :: d_step { restart_process(INCARNATION_AFTER_KILL) }
  :: d_step { restart_process(OTHER_LINEAGE) }
  /* A rollback drops the fence and the damage flag, and then blocks. */
  :: d_step { has_undetected_rollback = has_undetected_rollback || is_damaged[SELF];
       is_fenced[SELF] = false;
       is_damaged[SELF] = false;
       restart_process(OTHER_LINEAGE) }
  :: d_step { durable_count[SELF] > 0 ->
       drop_last_block();
       has_undetected_rollback = true;
       restart_process(OTHER_LINEAGE) }
  /* A checksum reveals damage. */
  :: d_step { durable_count[SELF] > 0 ->
       drop_last_block();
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
#define IS_AWAITED(id) (!HAS_REPLIED(id) && !is_unnamed[id])
#ifdef BUG_DAMAGE_NOT_REPORTED
#define IS_LOST_OR_DAMAGED(id) is_declared_lost[id]
#else
#define IS_LOST_OR_DAMAGED(id) (is_declared_lost[id] || is_reply_damaged[id])
#endif

/* After the seal the replies have no further use, and clearing them merges states. */
inline clear_replies() {
  reply_count[0] = NONE; reply_count[1] = NONE; reply_count[2] = NONE;
  is_reply_verified[0] = false; is_reply_verified[1] = false; is_reply_verified[2] = false;
  is_reply_damaged[0] = false; is_reply_damaged[1] = false; is_reply_damaged[2] = false;
  has_named_leader_reply = false
}

/* RecoveryRule. seal.pml covers the copy to a majority and competing proposals. */
active proctype coordinator() {
end:
  if
  /* The median is the longest log of the verified majority with the shortest logs. */
  :: d_step { COUNT(IS_VERIFIED) >= MAJORITY_COUNT ->
       sealed_count = MEDIAN(VERIFIED_COUNT(0), VERIFIED_COUNT(1), VERIFIED_COUNT(2)); clear_replies() }
  :: d_step { has_named_leader_reply -> sealed_count = reply_count[LEADER]; clear_replies() }
  /* The operator declares every silent disk lost. */
  :: d_step { COUNT(HAS_REPLIED) > 0 ->
       is_declared_lost[0] = IS_AWAITED(0);
       is_declared_lost[1] = IS_AWAITED(1);
       is_declared_lost[2] = IS_AWAITED(2);
       is_possible_loss = COUNT(IS_LOST_OR_DAMAGED) >= MAJORITY_COUNT;
       sealed_count = LONGEST_COUNT; clear_replies() }
#ifdef BUG_TIMEOUT_REPLACES_REPLY
  :: d_step { COUNT(HAS_REPLIED) >= MAJORITY_COUNT ->
       sealed_count = LONGEST_COUNT; clear_replies() }
#endif
  fi
}

#define HOLDS_OMITTED_BLOCK(id) (!is_declared_lost[id] && retained_count[id] > sealed_count)

active proctype checker() {
end:
  d_step { IS_SEALED && committed_count > sealed_count ->
    CHECK(SURVIVAL, COUNT(HOLDS_OMITTED_BLOCK) == 0);
    CHECK(REPORTED_LOSS, is_possible_loss || has_undetected_rollback) }
}
