# Restored brokers forked the metadata, and the healing halted the healthy side

An independent model tester found this (`known/K04`, `known/K05`), and the lead L14.

## Cause

A broker without a writable state directory only warned, and so could not tell a backup from a power loss. The watermark was synced in
the background. When two diverged logs met, the leader stopped unless its process had seen the follower's earlier lineage.

## Fix

A broker does not start without its state directory, ignores an empty or relative `XDG_STATE_HOME`, and syncs the watermark before it
reports a version as durable. Of two diverged members, the one whose disk has the stronger record of a restore or a new machine stops.
The earlier rule decides only a tie.

## Test

`MappedMemoryTest`, `RaftDivergenceTest#restoredFollowerStopsInsteadOfALeaderThatNeverKnewItsPredecessor`. No test shows the order of the
sync, because the simulated state directory is always durable.

## Cost

A container with a read-only home needs `XDG_STATE_HOME`. Two copies of one data directory cannot run with the same state directory.

## What remains

Backups on new machines are by definition a copy of the cluster (P16), so founders that lose their state directories behind a
partition still fork. If both sides have been restored at some time, a healthy leader can still stop.
