# Leads about accepted losses and restores of data directories

A model fixer examined these leads of [the second testers](second-testers-of-0.4.md), of [earlier ones](untested-after-restores.md), and of the list of known bugs.

## Confirmed and fixed

| Lead | Result |
|---|---|
| `TailCopyDriver` keeps a target whose mount is missing or whose disk is full. | It [changes its target](../bugs/broker-without-archive-ends-tail-copy.md). Only a broker without the setting has a test. |
| A second rebuild before a pending truncation hides the tail. | [All series are read](../bugs/drill-hides-backup-from-accepted-loss.md). The test has a drill's series in place of the first rebuild's. |
| A second `cluster restore` does nothing. | [Fixed](../bugs/second-restore-in-one-process.md). |
| An acceptance beside a recreated topic ends with "no response", and omits a cost. | [Fixed](../bugs/acceptance-deletes-restored-topic.md). |
| The best copy is on a decommissioned broker, so the acceptance waits. | [Fixed](../bugs/decommissioned-copy-blocks-acceptance.md). |
| The manual omits when missing groups do not return. | It now says so. |

## Refuted

| Lead | Evidence |
|---|---|
| Q46: a broker that restarts during `cluster restore` makes it time out. | A restart keeps the disk generation, which is what the command declares. `DirectoryRestoreTest#restoreSucceedsIfABrokerRestartsDuringTheCommand` passes at five moments. A reboot was not tried, and its `TIMEOUT` would say to repeat the command. |
| Q47: a restore of both the cluster and the database escapes `checkRewinds`. | By reading. The cluster has the hash only if the claim that stored it precedes its backup, so the hashed positions were read before the backup. A restore lowers no cursor below the positions that its disks have. Snapshots from different times are not covered by that argument. |
| Q47: a stage that is derived from a flush hides a failure. | [Settled earlier](client-and-gateway-reading.md). |
| Q53: the error orders the branches by ID. | It gives each branch's last time and a broker's address, and names the original. |
| `Recovery.usesBackup` is in memory only, so a new coordinator can miss a loss. | By reading. Lost disks and rollbacks stay known after a copy, and so does an unrepaired block. Only a copy that the backup has repaired wholly loses its evidence, and it lacks nothing. |
| An accepted loss checks no archived object. | An archived stream that loses a local copy is checked before the health is ok. Damage that is found later needs its own acceptance, which is reported and lets resends through (`ArchiveLossTest#damagedObjectBecomesALossOnlyOnceThatIsAccepted`). |

## Limits

| Lead | Why no fix exists |
|---|---|
| Q49: an outdated log or an imported group lacks a reset or a skip, or the expiry of an erased cursor. | The survivors equal those of a cluster in which the command never ran. The status shows `unacknowledgedLoss`, and the manual says to check the groups. |
| A full or read-only store blocks an acceptance while an upload is pending. | Such a store equals a copy from before that upload, so giving the stream up could lose intact records. The wait ends with the first write (`BackedUpLossTest#finishedUploadIsKeptOnceTheStoreAcceptsWrites` and its unfinished variant). The log and the manual now name it. |
| No acceptance is applied once the `archive` setting is removed for good. | That equals a forgotten setting, whose backup must be used. An empty store with the markers ends the wait (`BackedUpLossTest#lossIsAppliedOnceAnEmptyStoreWithMarkersReplacesARemovedSetting`), and the manual now says so. |

## Not settled

| Lead | State |
|---|---|
| Q47: a printed command without the flag is refused after the others. | Not run. The refusal changes nothing, and names the flag. |
| Q48: an uncommitted tail appears beside its retries after a failed handoff. | Not reproduced. By reading, the rebuild reports every such tail as a possible loss (`addUnprovenTails`). |
| Q53: a stop of a leader overtakes the commit of a promotion. | Not run. The shard would wait for that broker, and lose nothing. |
| A client's records in a drill on snapshots with memory enter the original through a tail. | [Possible by reading](../bugs/drill-hides-backup-from-accepted-loss.md). |
| Two `declare-lost` commands took 20 s in a second loss, and the health was briefly `unavailable` after a mount had returned. | Each was seen once, and was not examined. |
