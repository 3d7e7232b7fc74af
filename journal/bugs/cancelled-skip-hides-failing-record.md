# A cancelled skip hid the failing record, and a skip could not pass a lost span

Independent model testers found these (`consumers/07` and `skip-backlog-fails-after-restore`).

**How it showed.** After a restore had cancelled a skip, `group describe` counted it as pending, and omitted the record that blocked the group. `group skip --backlog` failed with `DATA_LOST` while the group was behind the lost span.

**Cause.** The group drops a cancelled skip only at a commit in the new timeline, and its summary omitted the skip's timeline. The scan for the records treated `DATA_LOST` as a failure.

**Fix.** The summary has the timeline, and a description omits the skips of other timelines than the topic's. The scan, and the command's output, continue after a loss. The group's workers still report it.

By reading, a worker whose reads had not met an accepted loss would have ignored a later skip. It now looks up the timeline when a skip has another one than its own.

**Tests.** `GroupRestoreTest.skipThatARestoreHasCancelledDoesNotHideItsRecord` and `skipOfABacklogPassesTheLostSpanOfARestore`. `SkipAfterLossTest` fails without the worker's lookup.

**Cost.** One response field. Until the group's next commit, cancelled skips still count toward its limit of 256.
