# Final writes that a majority lost together with a reboot went unreported

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

This is the rest of the lead L4, which an independent model tester derived from the code.

**How it showed.** In the simulator, three replicas lost their writes since the last checkpoint and rebooted. The stream continued without
its last acknowledged record, with no wait and no `DATA_LOST`.

**Cause.** A reboot clears the sync counter, and the state directory had only that of the last checkpoint.

**Fix.**

- The state directory's mapped file receives every sync counter. It is not synced, so a commit does not wait for a second disk. After a
  kill or an orderly reboot the value is exact, and after a power loss it is a lower bound.
- A recovery compares the longest log with the stream's last split or merge, whose marker was committed before the metadata named it.
- It also compares it with the committed position in the leader's reports, which a coordinator gets every second while records arrive.

**Test.** `RolledBackReplicasTest#lastWritesThatAreLostTogetherWithARebootWaitForAnAcceptance` and
`#committedSplitRevealsMachinesThatWereRolledBackAsAWhole`, `#leaderReportRevealsMachinesThatWereRolledBackAsAWhole`, `LineageTest#snapshotOfTheLastProcessIsDetectedAfterAReboot`, and
`RestoreTest#snapshotsOfAllRunningVotersNeedAnAcceptance`.

**Cost.** The first store after each write-back of that page takes a page fault on the commit path, by default about twice a minute. It was not measured.

**What remains.** A real power loss on a majority whose disks ignore fsync loses the writes that the state directory has not received either, which
W1 excludes (`RolledBackReplicasTest#syncsThatTheStateDirectoriesIgnoreTooGoUnnoticed`, expected to fail). The remaining evidence is this:

| Evidence | Use |
|---|---|
| The third replica's log | It is part of the longest log, so whatever it holds is not lost. |
| A Raft member's commit index, and announced terms | They already demand an acceptance (`LossEvidence`). |
| A leader's reports to a coordinator that keeps running | They demand an acceptance, unless all lost records are from after the last report. They are volatile: a new coordinator does not have them, and ends that wait (`RolledBackReplicasTest#ignoredSyncsGoUnnoticedAfterAChangeOfCoordinator`, expected to fail). |
| A registry that another broker has cached | The root group's next leader continues from it. |
| A client's cursor above the recovered end | Not used. A start by time gives the same cursor, so brokers cannot tell the two apart. |

If no process outlives the power loss, all disks are as after an honest one, from which A3 demands that the cluster continues. No fix is possible for that.
Take one run in which the last block is fsynced and acknowledged and then dropped by the disks, and one in which the power fails just before that block is written. Every broker, disk and state directory is the same in both.
A3 demands that the second continues "from the longest log once all are back", and P13 that the flag "is demanded only when faults explain it", so the first continues too. Only the producer knows the
difference, and it has already been told of its success. The same holds for the expected failure above, whose coordinator has received no report of the record. To make the acknowledgement wait for such a report would put a fourth machine into
every commit, and would stop healthy streams without their shard, which A11 forbids.
