# One disk budget

## Problem

Nothing knew how full a disk was. After a rack loss at 80% use, repair filled the survivors. On a full
disk the shared log stopped, and with it Raft, so no deletion could commit.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What is reserved? | A threshold alone, which another program ignores. Spare log segments alone: 8 MiB last 2,048 commits, and recycling them needs a checkpoint, which needs space. | Files of zeros, deleted one at a time by the write that finds no space. Deleting them on a low measurement would give all of them to a runaway writer. |
| Shares of what? | The file system's size: a workstation with 80 GB free of 1 TB would stop repairing. | The broker's own data plus the free space |
| When is a record refused? | When any replica is full: one disk of three would stop the cluster. | When no majority has space. Followers tell their leaders directly, because gossip takes a second. |
| What does an exhausted follower do? | Fence: with three brokers it is in the successor too, so each record would cause a recovery. | It drops blocks, and fences once, when space returns. |
| `/readyz` when full | 503, which removes every broker from a load balancer just when `topic delete` is needed | 200, with the cause in the body |

These alternatives were rejected by reasoning and not built.

## What failed

- Repair first checked the level only before each request. In simulation, 8 concurrent responses of
  256 KiB then overran the margins and the reserve of 4 MiB disks, and metadata stopped. The level now
  counts every block since the last measurement, and repair checks it per block.
- An exhausted leader stalls, so that a follower takes over. With one report per second that took
  1.89 s, against a limit of 1.5 s. Recovering at once when gossip calls the leader full failed 20 of 20
  seeds, because the gossip outlasts the shortage and undid a handoff to the freed broker. Reports every
  200 ms pass 20 of 20.

## Result

Six broker processes, each on a 900 MiB ext4 loop device, with 10 KB records, and with the repair delay
and the roll age at 10 s:

| Step | Disk use | Outcome |
|---|---|---|
| One rack is killed | Survivors at 52 to 93% | Repair stopped at 84 to 85%, and 300 of 300 sends succeeded. |
| The rack returns, and 3 GB more are sent | 91 to 99% | The excess failed with `RESOURCE_EXHAUSTED`. A replay returned 99,082 records, the count that was acknowledged. |
| `topic alter --retention 5s` | 10 to 71% after 20 s | Health `ok`, and sends succeeded. |

`FullDiskIT` repeats the filling, a foreign writer and a restart on tmpfs. It is skipped where user
namespaces are forbidden.

## A refused send during repair

At `702cdaf6`, seed 2 of `DiskSpaceTest#repairAfterRackLossLeavesSpaceForRecords` had one send refused while a lost rack was
being repaired, on disks of 4 MiB. One case of `OverloadTest` reached 89.3% goodput instead of 90%. Both appeared when `58722e4d` made shards
check lineages earlier, and vanished when `7434f5ee` reverted that; 30 seeds of the first test then passed. That change has no evident
connection to either, so it probably only shifted the schedules. The first failure is [fixed](bugs/repair-burst-fills-disk.md).

The second one was an error of measurement. With the earlier lineage checks in place, the three cases with saturated cores gave 87.8% to 100.4% on 20 seeds, with a mean of 95%, and
2 of the 60 runs failed. One of them was the same 89.3%, on seed 2. The values come in steps of 1.6%, because the interval of 73 ms holds only 62 blocks, and each leader's last
one may be acknowledged just outside it. All three data loops were 98% busy in the interval after it, which made up for the low values: 89.3% was followed by 100.5%, and 87.8% by 97.3%.
The test now measures both intervals against the same 90%, and those cases pass on 40 seeds.

It cannot measure longer. Broker 0 leads two of the four keys, so once the others have drained their backlog, the goodput is 70% of what an even load would allow.
