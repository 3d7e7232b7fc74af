# Final writes that a majority lost together with a reboot went unreported

This is the rest of the lead L4, which an independent model tester derived from the code.

**How it showed.** In the simulator, three replicas lost their writes since the last checkpoint and rebooted. The stream continued without
its last acknowledged record, with no wait and no `DATA_LOST`.

**Cause.** A reboot clears the sync counter, and the state directory had only that of the last checkpoint.

**Fix.**

- The state directory's mapped file receives every sync counter. It is not synced, so a commit does not wait for a second disk. After a
  kill or an orderly reboot the value is exact, and after a power loss it is a lower bound.
- A recovery compares the longest log with the stream's last split or merge, whose marker was committed before the metadata named it.

**Test.** `RolledBackReplicasTest#lastWritesThatAreLostTogetherWithARebootWaitForAnAcceptance` and
`#committedSplitRevealsMachinesThatWereRolledBackAsAWhole`, `LineageTest#snapshotOfTheLastProcessIsDetectedAfterAReboot`, and
`RestoreTest#snapshotsOfAllRunningVotersNeedAnAcceptance`.

**Cost.** The first store after each write-back of that page takes a page fault on the commit path, by default about twice a minute. It was not measured.

**What remains.** A real power loss on a majority whose disks ignore fsync loses the writes that the state directory has not received either, which
W1 excludes (`RolledBackReplicasTest#lastWritesThatTheStateDirectoriesLoseTooWaitForAnAcceptance`, expected to fail). The remaining evidence is this:

| Evidence | Use |
|---|---|
| The third replica's log | It is part of the longest log, so whatever it holds is not lost. |
| A Raft member's commit index, and announced terms | They already demand an acceptance (`LossEvidence`). |
| A leader's reports to a coordinator that keeps running | Not used. They are volatile, and would cover only some cases. |
| A client's cursor above the recovered end | Not used. A start by time gives the same cursor, so brokers cannot tell the two apart. |

If no process outlives the power loss, all disks are as after an honest one, from which A3 demands that the cluster continues. No fix is possible for that.
