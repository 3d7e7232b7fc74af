# Continuous backup

## Problem

The only backup stopped every broker, and the archive lacked open streams, groups and producer state. A restore point must be at most 10 s old. Its producer
state must list every record that it holds and no other, or a resend is stored twice or dropped. A restore must not take longer with more history.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| One cut for the cluster? | One per shard, by its coordinator. Producer state belongs to one topic, and the topic's history ID already handles a group cursor that is ahead of the cut. | A common cut needs a protocol between all coordinators, and any stalled shard stops it. The price is one object per shard and broker in each round, and not one per broker. |
| How are snapshots kept below the cut? | A point uses only the tables of earlier rounds. A restore adds the records' own sequences from the blocks in between. | Two phases in one round double its duration. A new producer scope would replay the whole history before the first resend. |
| Incremental tables? | No. A whole table is uploaded at most at 1 MB/s, so a large one is simply older. | A chain of increments, in which one damaged object spoils all later points |
| How is a cut consistent across handoffs? | The round fixes the metadata first. Leaders report their committed position and markers later, and `TopicCut` ends a stream at any open marker whose predecessor is not included. | Cutting each key alone. A block's sequences are not listed by key, so a block must be included whole. |
| Where does a restore get the metadata? | A base of closed streams, and all changes since in each point. A new base is written once the points have repeated as many entries as it has. | Rebuilding from the manifests, which was the first plan: 857,000 requests for 30 days, and no `--at`. |
| How are the last records served? | In place. The restore writes a manifest whose row groups are the uploaded blocks, and the ordinary upload converts them to Parquet afterwards. | Converting first takes 9 s of CPU for each stream of 1 GiB. |
| What may be deleted? | Whole series, whose start and retirement are in Raft. Each deletion waits until a point has been written a day after it. | Waiting for the clock alone would delete the objects of the latest point while the backup is stalled. |
| In which order is a cluster filled? | Check, lock, groups, topics; each on all shards before the next | With topics first, an early worker creates its group anew. With groups first and no lock, they are dropped for lack of their topic. |

A wrong guess: an idle shard first wrote no points. A restore could then not tell an idle shard from a stalled one, and had no true time to print. It now skips only every second point.

Two faults were found after the first version:

- A drill from data directories shares its original's ID, and a restore took whichever had the latest point. It now asks the operator
  (`BackupTest#drillFromDataDirectoriesIsNotRestoredInPlaceOfItsOriginal`).
- A restored shard's stream IDs lie above those of any Raft epoch, so a rebuild after the loss of its whole log did not see them. Brokers now report them when they are
  fenced (`BackupTest#rebuildOfARestoredShardFindsTheStreamsOfItsSource`).

## The age of the backup

Each coordinator first counted the age from its own start. After 30 s of a failing store and a restart of the brokers, it was 5 s (`BackupTest#ageOfAStalledBackupSurvivesNewCoordinators`).

| Option | Result |
|---|---|
| Read the latest point's time from the store | The store is what fails. |
| Count from the start of the series, which is already in Raft | A failover would report up to an hour, and a stalled shard starts new series too. |
| Commit each round's start time (`BackupAge`) | Chosen. It costs one small Raft entry per shard every 3 s. |

The entry has both clocks, and a later coordinator reports the higher age: elapsed time omits the gaps between terms, and a wall clock can go back. If both happen at once, the age lacks the smaller of the two errors, which no broker can measure.
A coordinator whose clock is ahead overstates the age until its first point, which is far shorter than the alert's two minutes.
Two more causes of a low age appeared. An emptied store kept the age of its lost points; once the next point has noticed the loss, the age counts from the shard's start. And `cluster status` gave the other shards' age while one was unavailable; it now gives none.

## Evidence

- A generated backup with the metadata of 857,000 streams and 32,768 ranges took 37 MB. Three brokers on a busy machine restored it in 18 s, and stored a record 3 s later.
  Their own points then had at most 88 kB, and were at most 2.3 s old in five samples.
- Of 77 seeds from 40,000,001, three failed in the simulator's own code. Its operator selected no branch, and its ledger counted restored records as destroyed by a later loss of disks.
  They pass after those fixes. The three `mutations/backup-*` patches fail their tests.

## What remains

- One unavailable range stalls the points of all topics on its shard. Its old cut could be kept while the others advance.
- Streams that the source archived after the chosen point are never deleted, even by an owner.

