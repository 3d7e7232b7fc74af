# After an accepted loss, a caught-up cursor expired although nothing after it was deleted

Random simulation found this: seeds 21000123, 21000238 and 21000803 at d85059fd, with "position was refused, but no record
after it was deleted".

## Cause

A stream was recovered with an accepted loss while the end marker of a handoff was unconfirmed. Its run then counted as having
records through its end, since they might have been lost. But the surviving log reached that end, so the run had lost nothing, and
was not marked as lost. Its deletion raised the floor to its end instead of its last record.

The mistake is older than the change that [ages a stream from its last record](lowered-retention-deletes-late.md). That change
deletes such a stream right after a long outage, while consumers are still below its end, so it probably made the mistake visible.

## Fix

The run takes the recovered log's last record if that log reaches the run's end. Commands of earlier format versions are replayed as before,
so that all members of a shard agree.

The first version of this fix was wrong, and made the three seeds pass for the wrong reason. A shard that reconciles after a loss
had never filled in the last record, and closed copies did not report it. The floor was then not raised at all, and seed 330 showed a
consumer skipping a deleted record. Both now supply it. Only that seed covers this part.

## Test

`DataLossTest#runThatSurvivesThroughItsPromisedEndExpiresNoCaughtUpCursor`. The fix has no cost.
