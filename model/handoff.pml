/*
 * A handoff that is sealed at a promised position, before its end marker exists.
 *
 * One producer sends two records of one key, and repeats them from any unacknowledged one, to either
 * stream. A stream is reduced to what seal.pml proves of it: a recovery ends it between its
 * committed and its appended position. The source's leader may keep appending after that.
 * Coverage is the right to deduplicate with a table of the source's records.
 */

#define ALL 0
#define I4 1
#define I5 2
#ifndef PROPERTY
#define PROPERTY ALL
#endif
#define CHECK(property, condition) assert((PROPERTY != ALL && PROPERTY != property) || (condition))

#define RECORD_COUNT 2
#define MAX_POSITION 4
#define OPEN 255

byte sourcePosition[RECORD_COUNT]; /* 0 if the source has not appended the record. */
bool onTarget[RECORD_COUNT];
bool acknowledged[RECORD_COUNT];
bool inTargetTable[RECORD_COUNT];

byte appendedPosition, committedPosition;
byte closedPosition = OPEN;
byte promisedPosition = OPEN;
byte markerPosition = OPEN;
byte sealedPosition = OPEN; /* Also the start of the target's segment. */
bool targetCovered;

#define COUNTS_ON_SOURCE(record) \
  (sourcePosition[record] != 0 && sourcePosition[record] <= closedPosition \
   && sourcePosition[record] <= sealedPosition)
#define IS_STORED(record) (COUNTS_ON_SOURCE(record) || onTarget[record])
#define KNOWN_POSITION (closedPosition == OPEN -> committedPosition : closedPosition)

#ifdef BUG_BLOCK_PASSES_PROMISE
#define HAS_FREE_POSITION (appendedPosition + 1 < MAX_POSITION)
#else
#define HAS_FREE_POSITION (appendedPosition + 1 < MAX_POSITION && appendedPosition + 1 < promisedPosition)
#endif

#if defined(BUG_OPEN_AT_SEAL)
#define MAY_COVER true
#elif defined(BUG_OPEN_AT_UNCOMMITTED_MARKER)
#define MAY_COVER (closedPosition != OPEN || markerPosition != OPEN)
#else
#define MAY_COVER (closedPosition != OPEN || committedPosition >= markerPosition)
#endif

active [RECORD_COUNT] proctype Record() {
end:
  do
  :: d_step { /* An attempt is processed as a prefix. */
       markerPosition == OPEN && sourcePosition[_pid] == 0 && HAS_FREE_POSITION &&
         (_pid == 0 || sourcePosition[0] != 0);
       appendedPosition++;
       sourcePosition[_pid] = appendedPosition
     }
  :: d_step {
       sourcePosition[_pid] != 0 && sourcePosition[_pid] <= committedPosition;
       acknowledged[_pid] = true
     }
  :: d_step {
       targetCovered && (_pid == 0 || acknowledged[0]);
       onTarget[_pid] = !inTargetTable[_pid];
       acknowledged[_pid] = true
     }
  od
}

active proctype Handoff() {
  byte position;
end:
  do
  :: atomic {
       promisedPosition == OPEN;
       select(position: 1 .. MAX_POSITION);
       promisedPosition = (position > appendedPosition -> position : appendedPosition + 1)
     }
  :: d_step {
       promisedPosition != OPEN && markerPosition == OPEN && appendedPosition < promisedPosition;
       markerPosition = promisedPosition;
       appendedPosition = promisedPosition
     }
  :: d_step { closedPosition == OPEN && committedPosition < appendedPosition; committedPosition++ }
  :: d_step { sealedPosition == OPEN && promisedPosition != OPEN; sealedPosition = promisedPosition }
  :: atomic { /* A recovery of the source leaves an earlier seal as it is. */
       closedPosition == OPEN;
       select(position: committedPosition .. appendedPosition);
       closedPosition = position;
       sealedPosition = (sealedPosition == OPEN -> position : sealedPosition)
     }
  :: d_step {
       sealedPosition != OPEN && !targetCovered && MAY_COVER;
       targetCovered = true;
       inTargetTable[0] = sourcePosition[0] != 0 && sourcePosition[0] <= KNOWN_POSITION;
       inTargetTable[1] = sourcePosition[1] != 0 && sourcePosition[1] <= KNOWN_POSITION
     }
  :: targetCovered = false /* The target is recovered, and its next leader has no coverage. */
  :: d_step {
       CHECK(I4, (!acknowledged[0] || IS_STORED(0)) && (!acknowledged[1] || IS_STORED(1)));
       CHECK(I5, !(COUNTS_ON_SOURCE(0) && onTarget[0]) && !(COUNTS_ON_SOURCE(1) && onTarget[1]));
       /* I6 */
       CHECK(ALL, !IS_STORED(1) || (IS_STORED(0) && (onTarget[1] || !onTarget[0])))
     }
  od
}
