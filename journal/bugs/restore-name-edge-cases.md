# `cluster restore --name` restored twice, or not at all

**Found by** an independent model tester, on real processes. [The fix that added the option](repeated-restore-reports-new-loss.md) had caused all three, and was never released.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated name reported another loss once an added broker led a shard. | A process that is newer than the last restore counted as restored, whatever the name. | A group that has applied the name answers at once. |
| A new name restored nothing if the command had waited for brokers whose snapshots closely followed an earlier restore. | That wait counted toward the command's age, so the earlier restore looked like its own. | The age starts once all brokers have answered. |
| Leaders of 0.3.0 ignored the name. Through a broker of 0.3.0, a command after a pause timed out for good. | They drop the new fields, and take a refusal for a pending restore. | The name is refused while such a broker runs. A request through one is never refused, and counts as a new restore if time is missing. |

**Test.** `ClusterRestoreTest#usedNameChangesNothingInNewProcesses`, `#newNameIsAppliedIfTheCommandHasWaitedForPausedBrokers` and `#nameIsRefusedWhileBrokersOfThePreviousReleaseRun`.

**What remains.** The client refuses both options on a connection to a broker of 0.3.0, which would drop them. Through such a broker, a repetition after a pause reports another loss, and without missing time, a new restore does nothing.
A command without a name still counts as a new restore in a shard whose leader has started since the last one, as in 0.3.0.
A leader that has missed the restore's election counts in the same way, because `RaftNode.declareRestore` takes the first vote of a process for its start. One simulated run showed that with a broker that was added 10 s before the first command.

`ClusterRestoreTest#newNameIsAppliedOrRefusedIfTheBrokerDropsItAsThePreviousReleaseDoes` removes the options from the request in transit, and fails without that refusal. `#repeatedCommandChangesNothingIfAnAddedBrokerLeadsTheShard` is expected to fail.

An independent model tester showed that a leader of 0.3.0 also ignores a second restore that reaches it through an upgraded broker. `cases/restores/old-leader-skips-second-restore/run` is expected to fail.

**Since 0.5.0.** Release 0.5.0 does not run beside brokers of 0.3.0, so the parts and the case that need them are gone.
