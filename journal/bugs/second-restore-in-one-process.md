# A second `cluster restore` in the same processes does nothing (open)

An independent model reviewer found this. The second command prints success, and cursors get no new `DATA_LOST`.

## Cause

`RaftNode.declareRestore` takes a restore that the group has committed during its leader's process for the present one, which makes the command safe to repeat. That assumes that no disk is restored under a running process.
[A snapshot of running brokers](machine-restore-of-running-brokers.md) breaks the assumption if it follows an earlier restore without a restart. By reading, its lost records are then not reported. Nobody has run that case.

## Why it is open

The command needs an identity that its own repetitions share and a later restore does not. No fix has been tried, and no test shows the bug. Restarting the brokers after each restore avoids it.
