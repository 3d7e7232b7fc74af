# A restored shard issued its stream IDs again

An independent model tester found this (`operator/01`, `operator/06`, `storage/09`).

## How it showed

After a restore, a running consumer returned another topic's records, and a broker restored from an abandoned history served
duplicates. A cluster formed on a directory without a manifest served the old cluster's records under a new topic.

## Cause

Stream IDs come from a counter that a restore or a new cluster turns back, and clients and disks match streams by ID alone.

## Fix

- Each election without a verified majority starts an epoch, and the counter skips 2^32 to 2^36 IDs. The amount follows the jump of the
  term, which now exceeds every term that a responder knows. The IDs after an accepted loss are therefore above those of a lost epoch,
  which shard fences and deletion floors need. An independent random jump would not have had that order.
- Copies with skipped IDs are never deleted. That also keeps the files that `known/K07` deleted, but does not make them readable.
- A restored member whose log has diverged stops its broker.
- A directory with streams founds no cluster, and a broker stops if a coordinator names one of its streams for another topic.

## Test

`EpochTest`, `RolledBackReplicasTest#completeRestoreServesItsRecordsWithoutALossAndRepeatsNoStreamId`, `ForeignStreamTest`,
`ReplicationTest#copyOfAnotherTopicIsNotTakenForTheCommandsStream`.

## Cost

Forgotten streams occupy their disks until the directories are emptied. A shard's IDs last for about two million epochs.

## What remains

A disk from an abandoned history has [its own file](abandoned-backup-halts-healthy-brokers.md). So has a cursor that meets
[earlier clocks](restore-with-earlier-clocks.md).
