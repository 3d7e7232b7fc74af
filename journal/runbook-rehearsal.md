# Running the runbook and the resource limits

Each run used broker processes with default settings, on one busy machine, at about commit 33e709b. Each ran once.

## The runbook, on six brokers

| Procedure | Result |
|---|---|
| A rack is lost, with 900 MiB of tmpfs per broker at 56 to 78% | Repair stopped at 85%, and all sends succeeded. Health was `ok` 20 s after the rack's return. |
| Disks are full | Sends failed at once with `RESOURCE_EXHAUSTED`. After a restart on the full disks, a replay returned exactly as many records as were acknowledged, 1,559,184. `--retention-bytes` restored the health in 4 s. |
| Three brokers are added to three full ones | Sends still failed after about 10 s, and succeeded after about 20 s. |
| A quorum is lost, and returns | All 7,000 records were read. |
| A quorum is lost for good | The second `declare-lost` was refused, and `commandsIfLost` ended the wait. `consume` reported `DATA_LOST` and continued. |
| A group is behind | `group list` named the blocked worker. 9 s after its kill, the lag was 0.9 s. |
| A key is hot | `topic hot-keys` gave 30.3% for a key with 30% of the records. |
| Backup with `cp -al`, `topic delete`, restore | The 5,000 records of the backup were read. |
| A dead disk, a rolling restart of three brokers, pre-scaling, decommission | Every command succeeded. |

[Delays](delay-diagnosis.md) have their own entry. The documented alert conditions were evaluated by Prometheus: "Outage"
held with two of three brokers killed, and "All brokers down" with three. Events arrived through nginx with its
defaults, and 400 of 400 single forced splits and merges completed at 13 per second.

## Limits, on three brokers with the default heap

| Load | Result |
|---|---|
| 1,000 topics with accelerated rolls, up to 108,000 closed streams | 133 MB of live heap |
| 3,000 topic creations | 649 were refused. The others took a record before and after a restart. |
| 1.6 M producers of one record each, and 32,000 on a second topic | None was refused, and each broker held about 730,000 IDs at the end. |
| 1,500 consumers in a stopped process, then 12 MB of records | The brokers' send queues held 13 MiB. |
| 20,000 leaked consumers under `ulimit -n 1024` | Health was `low-descriptors` with 383 descriptors open. Topic creation and sends worked. |

## Settings

Each of 63 tuning values ran near its lowest and its highest accepted value, within a factor of two, on three brokers:
20,000 records, a handoff, a kill of one broker, 20,000 more, and a count of a replay. All 126 runs passed. They do not
show that such values are useful, since a timeout of years still turns its failure detection off.

The JVM's limits were not checked at all. With `-Xmx64m`, brokers started and ran out of heap under one producer, and
with 16 MiB off the heap they crashed while starting. With 128 MiB of heap, or 64 MiB off it, they stored and served
400 MB, so those are now the minimums. A heap and tail cache above the machine's memory are refused too.
