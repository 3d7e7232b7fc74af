# A second `cluster restore` in the same processes did nothing

An independent model reviewer found this. The second command printed success, and cursors got no new `DATA_LOST`.

## Cause

`RaftNode.declareRestore` took a restore that the group had committed during its leader's process for the present one, which makes the command safe to repeat. That assumes that no disk is restored under a running process.
[A snapshot of running brokers](machine-restore-of-running-brokers.md) breaks the assumption if it follows an earlier restore without a restart, and its lost records were then not reported.

## Fix

A snapshot has all of the broker's memory, so only time can tell the two commands apart. Each member counts the time for which it has run since the last restore (`ResumeDetector`).
If its wall clock or the client's has advanced by over 3 s more or less than that, the command declares a new restore. That covers hypervisors that advance both clocks of the machine, one, or none.

Treating every completed command as a new restore would need no clock. But it would break the promise that a repetition changes nothing, and a repetition after `TIMEOUT` could then restart the rebuild without end.

## Test

`ClusterRestoreTest#secondCommandIsAppliedIfTheBrokersMayHaveResumedFromSnapshots` fails without the fix in all three variants. It imitates what resumed brokers see. No real machine was resumed from a snapshot.

## Cost

Two fields of the request, which older brokers ignore. A repeated command reports another `DATA_LOST`, and loses nothing, if a shard's leader was paused or a clock was stepped in between.

## What remains

If the command runs on a resumed machine, and neither its clock nor the brokers' has been corrected, everything that the command can see equals a repetition at the time of the snapshot. No fix can then tell them apart.
`ClusterRestoreTest#repeatedCommandChangesNothing` shows that input.

## What remains

An independent model tester showed that cost on real processes, after a pause of 5 s. It breaks the promise that a repeated command changes nothing. The fix stays, because the old bug lost records silently.
The tester proposed to refuse such a repetition unless the operator states that the brokers have resumed. `cases/restores/repeated-restore-after-pause-reports-new-loss` is expected to fail.
