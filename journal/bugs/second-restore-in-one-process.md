# A second `cluster restore` in the same processes did nothing

An independent model reviewer found this. The second command printed success, and cursors got no new `DATA_LOST`.

## Cause

`RaftNode.declareRestore` took a restore that the group had committed during its leader's process for the present one, which makes the command safe to repeat. That assumes that no disk is restored under a running process.
[A snapshot of running brokers](machine-restore-of-running-brokers.md) breaks the assumption if it follows an earlier restore without a restart, and its lost records were then not reported.

## Fix

A snapshot has all of the broker's memory, so no broker can tell the two commands apart. The operator can, with `cluster restore --name`. Once a Raft group has applied a named restore, the cluster's declarations record that pair.
A group without such a record restores again, whatever the clocks show.

Without a name, each member compares the time for which it has run since the last restore with its wall clock and the client's (`ResumeDetector`). If they differ by over 3 s, the command fails and asks for `--name` or `--repeat`.
That covers hypervisors that advance both clocks of the machine, one, or none.

The first fix declared a new restore in that case, which [broke the promise about repetitions](repeated-restore-reports-new-loss.md).
Treating every completed command as a new restore would break it too, and a repetition after `TIMEOUT` could then restart the rebuild without end.

## Test

`ClusterRestoreTest#eachNameIsAppliedOnceWhateverTheClocksShow` and `#secondCommandIsRefusedIfTheBrokersMayHaveResumedFromSnapshots` imitate what resumed brokers see. No real machine was resumed from a snapshot.

## Cost

Five fields of the request, which brokers of 0.3.0 ignore. Each name adds 8 bytes per Raft group to the declarations, for good.

## What remains

If the operator omits the name that the manual demands, and no clock has been corrected, everything that the command can see equals a repetition at the time of the snapshot. No fix can then tell them apart.
`ClusterRestoreTest#repeatedCommandChangesNothing` shows that input.
