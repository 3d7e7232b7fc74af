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
connection to either, so it probably only shifted the schedules. Neither failure is diagnosed.
