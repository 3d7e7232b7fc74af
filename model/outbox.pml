/*
 * The outboxes of two workers, and the broker's drain.
 *
 * Key 0 has two input records, and key 1 has one. Processing an input appends one output to the
 * worker's outbox, and two attempts at one input give different outputs. Worker 0 starts with both
 * keys. It may release key 0 to worker 1, and either session may end at any time, while its worker
 * goes on as if it had been paused. A heartbeat may be applied late, repeatedly or never, and its
 * answer may be lost. A topic is reduced to its promise: it stores one ID and sequence once.
 */

#define ALL 0
#define COMMITTED 1 /* A stored output belongs to the attempt whose cursor is committed. */
#define ORDER 2     /* The outputs of a key are stored once each, in the order of their inputs. */
#define COMPLETE 3  /* The next owner of a key finds all of its committed outputs stored. */
#ifndef PROPERTY
#define PROPERTY ALL
#endif
#define CHECK(property, condition) assert((PROPERTY != ALL && PROPERTY != property) || (condition))

#define WORKER_COUNT 2
#define KEY_COUNT 2
#define MAX_OUTPUT_COUNT 3
#define INPUT_COUNT(key) (key == 0 -> 2 : 1)
#define NOBODY 255

typedef Outbox {
  byte outputKey[MAX_OUTPUT_COUNT], outputInput[MAX_OUTPUT_COUNT];
  bool isStaged[MAX_OUTPUT_COUNT], isStored[MAX_OUTPUT_COUNT];

  /* The worker's memory. */
  bool reads[KEY_COUNT];
  byte polledCursor[KEY_COUNT];
  byte acceptedCount, stagedCount, confirmedCount, sentCount;

  /* Its latest heartbeat. */
  byte heartbeatCursor[KEY_COUNT];
  byte heartbeatCount, heartbeatPublishedCount;
  bool heartbeatReleases, isHeartbeatApplied;

  /* Raft. */
  bool isMember = true;
  byte committedCount, publishedCount
}

Outbox outboxes[WORKER_COUNT];
byte owner[KEY_COUNT];         /* Raft. The keys of an ended session keep their owner until the drain ends. */
byte cursor[KEY_COUNT];        /* Raft. */
byte storedCount[KEY_COUNT];   /* The output topic. */
byte index, key;               /* Scratch variables, which are 0 between steps. */

#define BOX outboxes[worker]

inline storeOutput(outputIndex, isCopyOfWorker) {
  if
#ifdef BUG_DRAIN_WITH_OWN_ID
  :: BOX.isStored[outputIndex] && isCopyOfWorker
#else
  :: BOX.isStored[outputIndex]
#endif
  :: else ->
    CHECK(COMMITTED, outputIndex < BOX.committedCount);
    CHECK(ORDER, storedCount[BOX.outputKey[outputIndex]] == BOX.outputInput[outputIndex]);
    storedCount[BOX.outputKey[outputIndex]]++;
    BOX.isStored[outputIndex] = true
  fi
}

inline processInput(inputKey) {
  BOX.outputKey[BOX.acceptedCount] = inputKey;
  BOX.outputInput[BOX.acceptedCount] = BOX.polledCursor[inputKey];
  BOX.polledCursor[inputKey]++;
  BOX.acceptedCount++
}

inline moveKey(movedKey) {
  CHECK(COMPLETE, storedCount[movedKey] == cursor[movedKey]);
  owner[movedKey] = (worker == 0 -> 1 : NOBODY)
}

#ifdef BUG_COMMIT_BEFORE_STAGING
#define REPORTED_COUNT BOX.acceptedCount
#else
#define REPORTED_COUNT BOX.stagedCount
#endif

#ifdef BUG_CURSOR_AHEAD_OF_OUTPUTS
#define CURSOR_COUNT BOX.acceptedCount
#else
#define CURSOR_COUNT REPORTED_COUNT
#endif

#ifdef BUG_PUBLISH_BEFORE_COMMIT
#define PUBLISHABLE_COUNT BOX.stagedCount
#else
#define PUBLISHABLE_COUNT BOX.confirmedCount
#endif

#ifdef BUG_RELEASE_BEFORE_PUBLISHING
#define RELEASE_COUNT BOX.stagedCount
#else
#define RELEASE_COUNT BOX.sentCount
#endif

/* The released key's outputs are published. Those of the other key need not be. */
#define IS_RELEASABLE(outputIndex) \
  (outputIndex >= BOX.acceptedCount || outputIndex < RELEASE_COUNT || BOX.outputKey[outputIndex] != 0)

#ifdef BUG_COMMIT_WITHOUT_FENCE
#define MAY_COMMIT true
#else
#define MAY_COMMIT BOX.isMember
#endif

#ifdef BUG_MOVE_BEFORE_DRAIN
#define IS_DRAINED true
#else
#define IS_DRAINED (BOX.publishedCount == BOX.committedCount)
#endif

#ifdef BUG_DRAIN_ALL_STAGED
#define DRAINABLE_COUNT BOX.stagedCount
#else
#define DRAINABLE_COUNT BOX.committedCount
#endif

inline startReading(assignedKey) {
  BOX.reads[assignedKey] = true;
  BOX.polledCursor[assignedKey] = cursor[assignedKey]
}

proctype Session(byte worker) {
end:
  do
  /* The worker. */
  :: d_step { worker == 1 && owner[0] == 1 && BOX.isMember && !BOX.reads[0] -> startReading(0) }
  :: d_step { worker == 1 && owner[1] == 1 && BOX.isMember && !BOX.reads[1] -> startReading(1) }
  :: d_step { BOX.reads[0] && BOX.polledCursor[0] < INPUT_COUNT(0) -> processInput(0) }
  :: d_step { BOX.reads[1] && BOX.polledCursor[1] < INPUT_COUNT(1) -> processInput(1) }
  :: d_step { worker == 0 && BOX.reads[0] -> BOX.reads[0] = false }
  :: d_step { BOX.stagedCount < BOX.acceptedCount -> BOX.isStaged[BOX.stagedCount] = true; BOX.stagedCount++ }
#ifdef BUG_CONTINUE_AFTER_FAILED_STAGING
  :: d_step { BOX.stagedCount < BOX.acceptedCount -> BOX.stagedCount++ }
#endif
  :: d_step {
      BOX.heartbeatCount = REPORTED_COUNT;
      BOX.heartbeatPublishedCount = BOX.sentCount;
      BOX.heartbeatReleases =
        worker == 0 && !BOX.reads[0] && IS_RELEASABLE(0) && IS_RELEASABLE(1) && IS_RELEASABLE(2);
      BOX.isHeartbeatApplied = false;
      for (index : 0 .. MAX_OUTPUT_COUNT - 1) {
        if
        :: index < CURSOR_COUNT -> BOX.heartbeatCursor[BOX.outputKey[index]] = BOX.outputInput[index] + 1
        :: else
        fi
      }
      index = 0
    }
  :: d_step { BOX.isHeartbeatApplied -> BOX.confirmedCount = BOX.heartbeatCount }
  :: d_step { BOX.sentCount < PUBLISHABLE_COUNT -> storeOutput(BOX.sentCount, true); BOX.sentCount++ }

  /* The group's shard. */
  :: d_step {
      MAY_COMMIT ->
      BOX.isHeartbeatApplied = true;
      BOX.committedCount = BOX.heartbeatCount;
      if
      :: BOX.heartbeatPublishedCount > BOX.publishedCount -> BOX.publishedCount = BOX.heartbeatPublishedCount
      :: else
      fi;
      for (key : 0 .. KEY_COUNT - 1) {
        if
        :: owner[key] == worker && BOX.heartbeatCursor[key] > cursor[key] -> cursor[key] = BOX.heartbeatCursor[key]
        :: else
        fi
      }
      key = 0;
      if
      :: BOX.heartbeatReleases && owner[0] == worker -> moveKey(0)
      :: else
      fi
    }
  :: d_step { BOX.isMember -> BOX.isMember = false }
  :: d_step { !BOX.isMember && IS_DRAINED && owner[0] == worker -> moveKey(0) }
  :: d_step { !BOX.isMember && IS_DRAINED && owner[1] == worker -> moveKey(1) }

  /* The drain, which a new coordinator repeats from the published count. */
  :: d_step {
      !BOX.isMember && BOX.publishedCount < DRAINABLE_COUNT ->
      CHECK(COMPLETE, BOX.isStaged[BOX.publishedCount]);
      storeOutput(BOX.publishedCount, false)
    }
  :: d_step {
      !BOX.isMember && BOX.publishedCount < BOX.committedCount && BOX.isStored[BOX.publishedCount] ->
      BOX.publishedCount++
    }
  od
}

init {
  atomic {
    outboxes[0].reads[0] = true;
    outboxes[0].reads[1] = true;
    run Session(0);
    run Session(1)
  }
}
