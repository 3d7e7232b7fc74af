# The simulator's runs and checkers

The simulator runs the production broker, storage and client on one thread, in virtual time, from
one seed. A seed replays exactly on the same commit, in any JVM.

```sh
bin/simulate --seeds 1..3000 --threads 8   # prints failures, event counts and simulated time
bin/simulate --seeds 42 --trace            # decoded frames, commands, metadata and logs
bin/simulate --seeds 42 --hashes           # the hash of all frames, to compare two replays
```

The build runs seeds 1 to 80, 20 from 20,000,000 on, 16 [upgrade runs](promise-tests.md#how-compatibility-is-tested) from 25,000,000 on, and a few [loss runs](#loss-runs) from 30,000,000 on. A seed simulates about a minute and a half. The last line of a campaign, `TOTAL name=count ...`, can be summed
over machines. On machines of unequal speed, give each more seeds than it can run and `--time-limit
SECONDS`: it runs a prefix of its seeds, and all end together. A seed that runs for 60 s is reported at once.

`bin/simulate-scale` measures clusters of up to 1,000 brokers; see [Costs at scale](../runs/scale-costs.md).

## One run

| Part | Drawn from the seed |
|---|---|
| Cluster | 1, 3 to 9, or 12 brokers, 1 to 4 racks, 1 to 3 shards, joins, latency, fsync delay, clock skew |
| Archive | Seeds from 28,000,000 to 29,999,999, and loss runs from 38,000,000 on, release streams after 2 to 20 s. In the first range, the store is slow, unreachable, times out after writes, and loses or damages objects. |
| Site losses | Seeds from 40,000,000 on also destroy the whole cluster, and restore it from the archive into one of another size. Brokers and the store fail before and during that. |
| Configuration | Buffer, block, page, roll and snapshot sizes, retention, split and placement thresholds. From seed 20,000,000 on, three runs in ten have a budget of 64 to 2,048 spans, and three in a hundred forget idle named producers after two minutes. Failure detection timeouts keep their defaults. |
| Producers | Pipelined hot keys; outboxes with sequence gaps that rewind and resend; one producer ID per record, resent much later; slow producers that repeat their first record. In every third run from seed 26,000,000 to the loss runs, each client has its own token, and all choose the same producer IDs. |
| Consumers | From earliest, latest or a time; to the end; lagging; restarting from batch and mid-batch cursors, split and merged |
| Filters | About a third of the readers and groups have one of four header filters, and as many ask for compression |
| Consumer groups | In 3 of 5 topics, one or two groups of 1 to 5 workers that leave, rejoin, stall, rewind, and commit late or in part; half of them with a checkpoint store whose calls fail, or complete late |
| Operator | Forced splits, merges and handoffs, beside the automatic ones; a topic that is deleted amid sends and seals and created again, while its old producer keeps sending; `broker declare-lost` for the destroyed disks that health names; a new machine for a destroyed one |
| Faults | A subset of `FaultKind`: kill (broker, cluster), power loss (broker, rack, cluster), repeated restarts, outages and pauses of up to 60 s, full, partial and one-way partitions, connection reset or stall, a slow path from the clients to a broker, slow CPU, slow, hung or full disk, all disks full, a correctable bit flip on every broker, torn tail, failed write or fsync, graceful stop, rolling restart, a second cluster at a stopped broker's address, a restart at a new address, clock step up to 6 h, client crash or pause |
| Data loss | Empty disk, old disk, bit flips in any file, a truncated file, a broker that never returns. Each comes with or without a reboot, on one broker at a time or on several. |
| Fault timing | At random; just after a `ProtocolStep` such as an end marker, a fence or a copy; just after another fault starts or just before it ends; or as a quorum shift |

In a *quorum shift*, one replica of a stream misses some writes. At the moment that it returns, a second
replica loses data and the third becomes unreachable for up to 60 s. The reachable majority then lacks
acknowledged records.

After 15 to 200 s the faults stop. If the operator then has to declare disks lost, some runs resume their faults right
after one of those commands. At the end, each stage of convergence must finish within 90 s:

1. Every send and admin call resolves, and running consumers receive all acknowledged records.
2. A new record on every range is acknowledged and reaches every running consumer. Every group
   then has all its workers, no moving keys and no lag.
3. Every consumer reads to the end, and the count of pending operations reaches zero.
4. Each topic is read back from earliest.
5. Lost data is repaired: every broker serves, and the copies on damaged disks read back intact.
6. Closed streams have all their replicas, and expired or deleted streams are on no disk.
7. Every stream and Raft group has three or more serving members, in as many racks as possible.

Repair is paced, so in stages 5 and 7 the 90 s restart whenever less remains than ever before.

## Checkers

Promise checkers read the client history. Invariant checkers watch frames, storage calls and applied
metadata. Each has a test that makes it fail.

| Property | Checker | Fails if |
|---|---|---|
| Promise 1 | `DurabilityChecker`, `DiskChecker` | The read-back lacks an acknowledged record; a restart loses synced blocks; a minority holds a closed end; a copy that metadata counts on is deleted or incomplete |
| Promise 2 | `KeyOrderChecker` | A key is read against acknowledged or pipelined order |
| Promise 3 | `CursorChecker` | A read has a gap, a repeat, a wrong start or an early expiry |
| Promise 4 | `DeduplicationChecker` | A record has two positions |
| Promise 5 | `AnswerChecker`, `AvailabilityChecker` | An end or a send outcome is wrong; a key on an untouched stream takes over 5 s; any key takes over 10 s while one broker is impaired |
| Groups | `GroupChecker` | A restart skips an uncommitted record or repeats a committed one; an earlier generation polls a key after a later one; a replaced worker commits; a checkpoint store's output has a gap or a repeat |
| I1 | `TilingChecker` | Segments overlap or leave a gap after any command |
| I2 | `RetentionChecker` | A stream is removed early, or a topic unasked; a cursor is refused without cause, or skips a record |
| I3 | `CommitChecker` | An acknowledged or served position is not durable on a majority |
| I4 | `SealChecker` | A seal is below an acknowledgement, a consumer or a barrier, or changes |
| I5 | `ProducerStateChecker` | A leader accepts a stored record again |
| I6 | `SendOrderChecker` | Blocks hold one producer's key out of order |
| I7 | `SubscriptionChecker` | A delivery lacks ownership, blocks or records |

A record that is acknowledged after its topic was deleted, or by a second cluster, fails the run. So does a
demand for `--accept-data-loss` that the injected faults do not explain (`LossDemandChecker`). If the operator has to accept a
loss, consumers may be told of one, but every acknowledged record must still be read, because a copy survives.

A malformed frame, an exception in a broker or client, diverging replicas or Raft members, and use
of one event loop's connection from another also fail the run.

## Loss runs

Seeds below 30,000,000 always leave each record a copy. From that seed on, a run really loses records. It has 3 to 8 brokers and up to 8 topics
at first, and one to three *incidents*, during which its producers, consumers and groups keep running or are paused.

| Incident | What happens | What the operator does |
|---|---|---|
| Cluster restore | All brokers stop for a backup and continue. Later, every data directory is restored, on the same machines or on new ones. | It runs `cluster restore`, sometimes while a broker restarts. |
| Disk loss | Two or more disks are emptied, destroyed, restored from a backup or a snapshot, or get damaged shard logs. One intact broker may have been down for a while. | It runs `declare-lost` for each awaited broker, with `--accept-data-loss` after a refusal. |

Health must have no findings within 300 s of each incident. `DiskLedger` logs where each record was appended and what each disk holds.
At the end, `LossChecker` compares that with a read from earliest and with what the running applications received. A run fails in these cases:

- An acknowledged or delivered record is missing, although it precedes the restored backup, or a disk still held it after the loss.
- It is missing without an acceptance, or a consumer or group that lacks it got no `DATA_LOST` that covers its key and position.
- An application skips a surviving record, gets a record of another topic, or gets a key's records out of position order. Only a group without a
  checkpoint store may get a position twice. A skipped record is allowed only if a forgotten failover had discarded it, and a `DATA_LOST` has named its position.
- A consumer gets `CURSOR_DIVERGED` for a history ID that its topic still has, or a group although no incident can have erased one.
- A record is stored twice, or its retry gets `DUPLICATE` after the recovery although the record is lost. `STALE_SEQUENCE` fails the run too.

From seed 31,000,000 on, a run may also have short retentions, partitions, steps of all clocks, and two restores of one backup.
`RefusalChecker` demands an expiry behind each `STALE_SEQUENCE` and each consumer's `CURSOR_EXPIRED`, and an incident behind each second copy of a record.
In a run with clock steps, a report of loss also covers earlier records above its end, because new records may reuse lost positions.

These runs have no damaged data files, and none of the invariant checkers. They do not judge whether a demand for
`--accept-data-loss` or a `DATA_LOST` without missing records was needed.

## Limits

- Outside the loss runs, `LossBudget` admits a data loss only if a topic exists and an undamaged disk holds every committed block and Raft
  entry, because [durability](../../docs/reference/guarantees.md) is promised only while a copy survives. A disk counts as damaged until its
  earlier streams are closed and all its copies read back intact. `AcceptedLossTest` scripts the loss of every copy.
- At most two brokers are destroyed at a time, so that a new client still reaches one of its bootstrap addresses.
- A broker with flipped bits is restarted by the end of the fault, since only a restart reads most files. It is
  restarted at once if a second disk is damaged, because its later writes could otherwise become the only copy.
- The operator declares the earlier disks of a running broker lost only while no fault is active, because the command
  also retires the present disk of a broker that does not answer. A demand for `--accept-data-loss` needs a failed majority
  in a shard, or in a stream of the declared broker. Amid faults, a broker that was stopped within 15 s counts as failed. After a fault that
  can silence other brokers too, such as a partition or a pause, all of them do.
- Once a second cluster has started, clients that restart are configured with their cluster's ID. A new process has no
  other way to tell the clusters apart.
- Automatic producer IDs expire in about one run in 50. No send is retried that late. `ShortLivedProducerTest` scripts
  such a retry.
- Tasks take virtual time only under a `CpuModel`, as in the slow-CPU fault and `bin/simulate-scale --cores`. It charges
  socket calls, bytes, records and ranges, but no compilation or garbage collection. Tasks never run in parallel, so data
  races do not appear.
- The 10 s failover deadline applies to a partition only if all its faulty links end at one broker. A rebooted broker
  counts as impaired until it has run for 15 s together with all the others, because its logs are only
  lower bounds until then (I8). That holds only for the keys of its streams, unless it has held metadata. A broker that was only killed gets no such allowance.
- A code change shifts the schedule of a seed. A defect therefore also needs a scripted test, such as
  `RepairRegressionTest`.
