# A lost shard's groups were gone, although the backup held them

An independent model reviewer found this by reading (Q61). After the loss of all members of a shard, a worker that starts at `latest` was refused, and one that starts at `earliest` processed its topic again.

## Cause

Only a restore from the archive imported the groups of a restore point.

## Fix

A rebuild imports the groups of its latest point that the shard lacks. It does so only if the point follows a command that the surviving log does not have (`RecordedHistory.findGroupsAfter`), so that log cannot have deleted them later.

## Test

`BackedUpLossTest#rebuildKeepsTheBackedUpGroupsWithTheirCursors` fails without the fix.

## Cost

As after a restore, a group continues from its cursor of the point's time, and a group that was deleted after the point returns. The rule needs feature version 0.4.

## What remains

A log that ends after the point's last topic command, but before the creation of a group, does not get that group.
