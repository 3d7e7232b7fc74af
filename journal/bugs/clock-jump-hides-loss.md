# After a clock jump and an accepted loss, a cursor skipped new records

**Update.** After finalization, [history IDs](../declared-restore.md#one-history-id-per-cursor) fix what remained. The test that is described below as expected to fail passes.

An independent model tester found this (`known/K02`).

**How it showed.** A leader's clock jumped an hour ahead, and a consumer read its records. The clock was corrected, and their loss was accepted.
The cursor got no `DATA_LOST`, and skipped the new records.

**Cause.** The end of a loss is estimated from the coordinator's clock, and from the leader's lead over it at its latest marker. Positions had run ahead since then.

**Fix.** One wrong clock is [outvoted](one-clock-sets-append-times.md), which is why the case passes. If most clocks jump, the coordinator's does too, and
every command carries it. When a command's clock has stepped back against the shard's elapsed time, each open stream's lead rises to that step. Its next marker measures the lead again.

Remembering the highest clock of all time would have been simpler, but after one wrong year it would push the append times of every later loss into that year.

**Test.** `LossAfterClockJumpTest`.

**Cost.** After the clocks have stepped back, a loss can end up to that step later than needed, and the append times of its keys continue from there.

**What remains.** An idle shard commits its clock every 10 s. A jump of most clocks that begins and ends between two commands, or while the shard has no coordinator, leaves no trace on the surviving
disks. `cursorIsInTheLossAfterAJumpBetweenTwoCommands` shows that, and is expected to fail. A [timeline fork](restore-with-earlier-clocks.md) does not fit: it needs one
position above all that has survived and below every new record, but the topic's other streams keep appending through a loss. Each step of a cursor would need its own loss epoch.
