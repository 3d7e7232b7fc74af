/*
 * Elections and membership changes of one Raft group on four disks that may lose durable writes.
 *
 * Entries form a tree, and a log is the path from the root to one entry. Sets of disks are bit
 * masks. A member ID is a disk and a lineage, so each entry records which of its members are still
 * in the lineage that it names. An election is one atomic step; a deposed leader keeps running.
 * Any step may be delayed forever.
 *
 * Each BUG_ switch removes one rule, and must violate the only property, SURVIVAL: every new leader
 * and every commit extends each committed entry that survives on a disk that is not declared lost.
 */
#ifndef MAX_ENTRY_COUNT
#define MAX_ENTRY_COUNT 2
#endif
#ifndef PLACEMENT_SIZE
#define PLACEMENT_SIZE 3
#endif
#ifndef MAX_FAULT_COUNT
#define MAX_FAULT_COUNT 1
#endif

#define DISK_COUNT 4
#define ALL_DISKS 15
#define TERM_JUMP 16
#define BIT(bit_index) (1 << (bit_index))
#define HAS(set, bit_index) (((set) >> (bit_index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, voter_set) (2 * SIZE((set) & (voter_set)) > SIZE(voter_set))

/* Entry 0 is the empty log. Entry 1 is the first leader's, and is committed. */
#define ENTRY_LIMIT (MAX_ENTRY_COUNT + 2)
byte entry_count = 2;
byte parent[ENTRY_LIMIT];
byte prefix[ENTRY_LIMIT]; /* The entry and its ancestors. */
byte entry_term[ENTRY_LIMIT];
byte voters[ENTRY_LIMIT];
byte learners[ENTRY_LIMIT];
/* The voters before a change that is committed only with this entry, or else its own voters. */
byte previous_voters[ENTRY_LIMIT];
byte verified[ENTRY_LIMIT]; /* The members whose lineage has not ended. */
byte acknowledgers[ENTRY_LIMIT];
byte committed_entries; /* Those that have been a commit index. */
/* The entries that a majority has acknowledged, and that some disk has held ever since. */
byte surviving_entries;

byte last_entry[DISK_COUNT];
byte term[DISK_COUNT];
byte leaders;
byte lost_disks;
byte rolled_back_disks; /* Lineage.getLossSince, which no reboot clears. */
byte jump_count;
byte fault_count;
/*
 * The brokers that have stored the placement from which learners are added. RegistryWatermark
 * detects a restore from before that, so a broker stays in this set.
 */
byte informed_disks;

hidden byte bit_index, entry, next_term, required_disks, held_entries, grantors, is_granted;

#define SELF (_pid - 1)
#define LAST last_entry[SELF]
#define MEMBERS(e) (voters[e] | learners[e])
/* RaftLog.listQuorumMemberships. */
#define PREVIOUS_VOTERS (HAS(committed_entries, LAST) -> voters[LAST] : previous_voters[LAST])
#define IS_RUNNING(disk) (!HAS(lost_disks, disk))
#define IS_LEADING HAS(leaders, SELF)
/* One change at a time, after the first entry of the term is committed. */
#define CAN_APPEND (IS_LEADING && entry_count < ENTRY_LIMIT && HAS(committed_entries, LAST))
#define IS_NEWER(a, b) (entry_term[a] > entry_term[b] || (entry_term[a] == entry_term[b] && a > b))

/* A member gives up its log with its removal. */
#define HAS_LOG(disk) (IS_RUNNING(disk) && \
    (HAS(MEMBERS(last_entry[disk]), disk) || !HAS(MEMBERS(1), disk)))

inline update_surviving_entries() {
  held_entries = 0;
  for (bit_index : 0 .. DISK_COUNT - 1) {
    held_entries = held_entries | (HAS_LOG(bit_index) -> prefix[last_entry[bit_index]] : 0)
  }
  surviving_entries = surviving_entries & held_entries
}

inline append_entry(voter_set, learner_set, verified_set) {
  entry = entry_count;
  entry_count++;
  parent[entry] = LAST;
  prefix[entry] = prefix[LAST] | BIT(entry);
  entry_term[entry] = term[SELF];
  voters[entry] = voter_set;
  previous_voters[entry] = PREVIOUS_VOTERS;
  learners[entry] = learner_set;
  verified[entry] = (verified_set) & MEMBERS(entry);
  acknowledgers[entry] = BIT(SELF);
  LAST = entry
}

/* Sets is_granted, and next_term to a term above those of the grantors. */
inline collect_votes() {
  is_granted = true;
  next_term = 0;
  for (bit_index : 0 .. DISK_COUNT - 1) {
    if
    :: HAS(grantors, bit_index) ->
       is_granted = is_granted && IS_RUNNING(bit_index) && !IS_NEWER(last_entry[bit_index], LAST);
       next_term = (term[bit_index] >= next_term -> term[bit_index] + 1 : next_term)
    :: else
    fi
  }
}

/* The property is checked also when no entry is left for the winner. */
inline become_leader(voter_set, learner_set, verified_set, jump) {
  assert((surviving_entries & ~prefix[LAST]) == 0);
  if
  :: entry_count < ENTRY_LIMIT ->
     jump_count = jump_count + jump;
     next_term = (jump -> jump_count * TERM_JUMP : next_term);
     for (bit_index : 0 .. DISK_COUNT - 1) {
       term[bit_index] = (HAS(grantors, bit_index) -> next_term : term[bit_index])
     }
     leaders = (leaders & ~grantors) | BIT(SELF);
     append_entry(voter_set, learner_set, verified_set);
     previous_voters[LAST] = (jump -> voters[LAST] : previous_voters[LAST])
  :: else
  fi
}

#ifdef BUG_SUCCESSOR_VOTES_AS_MEMBER
#define MAJORITY_VOTERS ALL_DISKS
#else
#define MAJORITY_VOTERS verified[LAST]
#endif

/* A change also needs the previous voters, unless their unanimous ballot has made it. */
#ifdef BUG_CHANGE_WITHOUT_PREVIOUS_MAJORITY
#define HAS_PREVIOUS_MAJORITY(set) true
#else
#define HAS_PREVIOUS_MAJORITY(set) IS_MAJORITY(set, PREVIOUS_VOTERS)
#endif

/* Ballot.hasMajority. */
inline run_majority_election() {
  grantors = selection | BIT(SELF);
  collect_votes();
  if
  :: is_granted && HAS(verified[LAST] | verified[parent[LAST]], SELF) &&
         HAS(voters[LAST] | voters[parent[LAST]], SELF) &&
         (selection & ~voters[LAST] & ~PREVIOUS_VOTERS) == 0 && HAS_PREVIOUS_MAJORITY(grantors) &&
         IS_MAJORITY(grantors & MAJORITY_VOTERS, voters[LAST]) ->
     become_leader(voters[LAST], learners[LAST], verified[LAST], 0)
  :: else
  fi
}

/* Ballot.isUnanimous. The winner's first entry makes the responding voters' successors voters. */
inline run_unanimous_election() {
#ifdef BUG_LEARNERS_NOT_REQUIRED
  required_disks = voters[LAST] | BIT(SELF);
#else
  required_disks = MEMBERS(LAST) | BIT(SELF);
#endif
#ifndef BUG_PREVIOUS_VOTERS_NOT_REQUIRED
  /* The last change may be uncommitted, and the previous voters may have continued without it. */
  entry = LAST;
  do
  :: entry > 1 && !HAS(committed_entries, entry) ->
     entry = parent[entry];
     required_disks = required_disks | voters[entry]
  :: else -> break
  od;
#endif
#ifndef BUG_NO_WITNESSES
  /* An informed responder names each disk that was added as a learner. */
  for (bit_index : 1 .. ENTRY_LIMIT - 1) {
    required_disks = required_disks | (required_disks & informed_disks & ~lost_disks ->
        learners[bit_index] & ~MEMBERS(parent[bit_index]) : 0)
  }
  /* Once a voter's loss is accepted, as a lost majority demands, every running broker is asked. */
  required_disks = ((lost_disks & voters[LAST]) != 0 &&
      (IS_MAJORITY(lost_disks, voters[LAST]) || IS_MAJORITY(lost_disks, PREVIOUS_VOTERS)) ->
      ALL_DISKS : required_disks);
  required_disks = (required_disks & rolled_back_disks & ~lost_disks -> ALL_DISKS : required_disks);
#endif
  grantors = required_disks & ~lost_disks;
#ifdef BUG_TIMEOUT_REPLACES_VOTE
  grantors = (IS_MAJORITY(grantors & ~1, voters[LAST]) -> (grantors & ~1) | BIT(SELF) : grantors);
#endif
  collect_votes();
  if
  :: is_granted ->
     /* Ballot.ensureSecondVoter adds the candidate, and then any grantor. */
     required_disks = voters[LAST] & grantors;
     required_disks = required_disks | (SIZE(required_disks) < 2 -> BIT(SELF) : 0);
     for (bit_index : 0 .. DISK_COUNT - 1) {
       required_disks = required_disks | (SIZE(required_disks) < 2 -> grantors & BIT(bit_index) : 0)
     }
     become_leader(required_disks, 0, grantors, 1)
  :: else
  fi
}

/* A follower takes the next entry of the leader's log, and drops a conflicting suffix. */
#define CAN_REPLICATE_TO(disk) \
    (IS_LEADING && disk != SELF && IS_RUNNING(disk) && HAS(verified[LAST], disk) \
        && term[disk] <= term[SELF] && !HAS(prefix[last_entry[disk]], LAST))

inline replicate_entry(disk) {
  entry = LAST;
  do
  :: parent[entry] != 0 && !HAS(prefix[last_entry[disk]], parent[entry]) -> entry = parent[entry]
  :: else -> break
  od;
  last_entry[disk] = entry;
  term[disk] = term[SELF];
  leaders = leaders & ~BIT(disk);
  if
  :: entry == LAST && !HAS(committed_entries, entry) ->
     acknowledgers[entry] = acknowledgers[entry] | BIT(disk)
  :: else
  fi
}

inline end_lineage() {
  fault_count++;
  leaders = leaders & ~BIT(SELF);
  for (bit_index : 1 .. ENTRY_LIMIT - 1) {
    verified[bit_index] = verified[bit_index] & ~BIT(SELF)
  }
  update_surviving_entries()
}

/* A restore may bring back any older log, also one with a suffix that was overwritten. */
#define CAN_RESTORE(e) \
    (IS_RUNNING(SELF) && fault_count < MAX_FAULT_COUNT && e < entry_count && IS_NEWER(LAST, e))

inline restore_log(restored_entry) {
  LAST = restored_entry;
  term[SELF] = entry_term[LAST];
#ifdef BUG_NO_WATERMARK
  informed_disks = informed_disks & ~BIT(SELF);
#endif
  end_lineage()
}

#define RESTORE_STEPS(e) \
  :: d_step { CAN_RESTORE(e) -> \
       rolled_back_disks = rolled_back_disks | BIT(SELF); \
       restore_log(e) } \
  :: d_step { CAN_RESTORE(e) -> \
       rolled_back_disks = rolled_back_disks & ~BIT(SELF); \
       restore_log(e) }

/* A leader never leaves a group with one voter, and with two only if the third is lost. */
#define IS_REMOVABLE(disk) (SIZE(voters[LAST] & ~BIT(disk)) >= 2 || !HAS(voters[LAST], disk))

#ifdef BUG_LEARNER_BEFORE_PLACEMENT
#define IS_PLACED(disk) true
#else
#define IS_PLACED(disk) (HAS(MEMBERS(LAST), disk) || IS_MAJORITY(informed_disks, voters[LAST]))
#endif

/* Replicates; adds a learner, which replaces its predecessor; promotes; removes a voter. */
#define LEADER_STEPS(disk) \
  :: d_step { CAN_REPLICATE_TO(disk) -> replicate_entry(disk) } \
  :: d_step { CAN_APPEND && IS_RUNNING(disk) && !HAS(verified[LAST], disk) && IS_REMOVABLE(disk) && \
         IS_PLACED(disk) -> \
       append_entry(voters[LAST] & ~BIT(disk), learners[LAST] | BIT(disk), \
           verified[LAST] | BIT(disk)) } \
  :: d_step { CAN_APPEND && HAS(learners[LAST], disk) -> \
       append_entry(voters[LAST] | BIT(disk), learners[LAST] & ~BIT(disk), verified[LAST]) } \
  :: d_step { CAN_APPEND && HAS(voters[LAST], disk) && IS_REMOVABLE(disk) && \
         (SIZE(voters[LAST]) > PLACEMENT_SIZE || !IS_RUNNING(disk)) -> \
       append_entry(voters[LAST] & ~BIT(disk), learners[LAST], verified[LAST]) }

proctype member() {
  byte selection;
end:
  do
  LEADER_STEPS(0)
  LEADER_STEPS(1)
  LEADER_STEPS(2)
  LEADER_STEPS(3)
  RESTORE_STEPS(0)
  RESTORE_STEPS(1)
  RESTORE_STEPS(2)
  RESTORE_STEPS(3)
  /* The selection is the set of the other grantors. */
  :: atomic { IS_RUNNING(SELF) && LAST != 0 && !IS_LEADING ->
       if
       :: selection = 1 :: selection = 2 :: selection = 4 :: selection = 8
       :: selection = 3 :: selection = 5 :: selection = 6
       :: selection = 9 :: selection = 10 :: selection = 12
       fi;
       d_step { run_majority_election(); selection = 0 } }
  :: d_step { IS_RUNNING(SELF) && LAST != 0 && ((voters[LAST] | BIT(SELF)) & ~verified[LAST]) != 0 ->
       run_unanimous_election() }
  :: d_step { IS_RUNNING(SELF) -> informed_disks = informed_disks | BIT(SELF) }
  /* Appends a command. */
  :: d_step { CAN_APPEND -> append_entry(voters[LAST], learners[LAST], verified[LAST]) }
  :: d_step { IS_LEADING && !HAS(committed_entries, LAST) &&
         IS_MAJORITY(acknowledgers[LAST], voters[LAST]) &&
         HAS_PREVIOUS_MAJORITY(acknowledgers[LAST]) ->
       for (bit_index : 1 .. ENTRY_LIMIT - 1) {
         assert(!HAS(surviving_entries & ~prefix[LAST], bit_index) || HAS(prefix[bit_index], LAST))
       }
       acknowledgers[LAST] = 0;
       committed_entries = committed_entries | BIT(LAST);
       surviving_entries = surviving_entries | BIT(LAST);
       update_surviving_entries();
       leaders = (HAS(voters[LAST], SELF) -> leaders : leaders & ~BIT(SELF)) }
  /* A reboot. The second of the RESTORE_STEPS is a restore that the machine does not detect. */
  :: d_step { IS_RUNNING(SELF) && fault_count < MAX_FAULT_COUNT -> end_lineage() }
  :: d_step { IS_RUNNING(SELF) && fault_count < MAX_FAULT_COUNT ->
       lost_disks = lost_disks | BIT(SELF);
       end_lineage() }
  od
}

/* Disk 0 leads. The group may be in any stage of a replacement. */
init {
  atomic {
    if
    :: voters[1] = 3; learners[1] = 4
    :: voters[1] = 7
    :: voters[1] = 7; learners[1] = 8
    :: voters[1] = 15
    fi;
    d_step {
      verified[1] = MEMBERS(1);
      prefix[1] = BIT(1);
      entry_term[1] = 1;
      committed_entries = BIT(1);
      surviving_entries = BIT(1);
      leaders = BIT(0);
      informed_disks = (HAS(MEMBERS(1), 3) -> ALL_DISKS : BIT(3));
      for (bit_index : 0 .. DISK_COUNT - 1) {
        last_entry[bit_index] = HAS(MEMBERS(1), bit_index);
        term[bit_index] = last_entry[bit_index]
      }
      skip
    }
    run member(); run member(); run member(); run member()
  }
}
