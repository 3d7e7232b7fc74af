# Where the time goes on 90 brokers

The question is what the machines do while they carry the main job, which of them finish last, and what gives way first when the load exceeds it.
One machine cannot answer it, because 90 brokers and their clients need 420 cores and a network.

**At 1.5 M records/s, a typical record is within 15% of what the same packets need without a broker. The long tails come from overload and from restarts, where a few brokers get far more than their share while the others idle.**
No run lost, repeated or reordered a record.

## Conditions

The commit is `88cb9830`. There were 90 brokers of 2 cores in three racks, with pre-touched heaps of 3 GiB, 2 ms added to each fsync, no TLS and no archive. 60 generators of 4 cores ran 300 producer clients with 100,000 IDs, and 600 services that together read each record five times.
Records had about 220 B. The machines are virtual, their network is a tunnel that runs on their own cores, and their speed differs by up to a factor of two. Each column is one run, and the first ran on other machines than the other two.

Every 2 s, a script on each machine read `/proc/stat`, each thread's `schedstat`, and the counters of the disk and the network. Every 4 s, it read the broker's metrics. A generator's finish comes from its progress rows, which are 1 s apart.

| Run | Scenario |
|---|---|
| Main job | `production/fast-surge.json`, with the `read-back` class of `peak.json` |
| Overload | `fast-surge.json` with a split rate of 130, rising to 1.5 M records/s at 40 s and to 6 M at 110 s |
| Power loss | `production/peak.json` for 150 s. All brokers lose power at 57 s, and are started at 71 s. |

## The table

Three times in a cell say when half of the machines, 90% of them and the last one had finished.

| | Main job | Overload | Power loss |
|---|---|---|---|
| Records; checked deliveries | 84 M; 505 M | 288 M; 1,440 M | 203 M; 1,216 M |
| **Total time; limit** | **99 s; 96 s** | **118 s; 111 s** | **188 s; 152 s** |
| Scheduled length of the load | 95 s | 110 s | 150 s |
| Highest rate; limit | 1.5 M/s, as offered | 5.1 M/s; 10 M/s | 4.1 M/s; 10 M/s |
| Brokers start, from their launch | Ready after 23, 23 and 25 s. `cluster init` ran after 20 s. | | Listening after 16, 19 and 23 s |
| Backlog drains, by generator; limit | None | 6, 8 and 8 s after the load; 0.9 s | 60, 68 and 68 s after the first delivery; 6.4 s |
| The same by broker, until it last led 45,000 records/s | | | 21, 53 and 69 s |
| Read-back of everything, by generator; limit | 3.1, 3.3 and 4.0 s; 1.0 s | | 9, 13 and 27 s; 2.4 s |
| **One record: typical; slowest 1%** | **26 ms; 69 ms**, at most 496 ms | 52 ms; 165 ms at 2.7 M/s. 0.6 s; 7 s at the end. | 5.6 s; 48 s, at most 95 s |
| Limit for one record | 6 ms. The packets alone took 23 and 24 ms; 89 and 174 ms. | | |
| *A broker machine's time, as the mean of all 90, in* | *the peak* | *the last 12 s of the load* | *the drain, from 96 to 150 s* |
| Computing: the broker in user mode | 15% | 24% | 25% |
| Sending and writing: the broker in the kernel | 8% | 10% | 9% |
| Sending: the tunnel, interrupts and other processes | 37% | 33% | 28% |
| Waiting for the disk, with nothing to run | 2% | 2% | 2% |
| Waiting for the host, which withheld the core | 5% | 13% | 15% |
| Idle: waiting for records, timers or peers | 31% | 20% | 23% |
| The disk is busy | 21% | 20% | 19% |
| The data thread runs; waits for a core | 27%; 33% | 42%; 43% | |
| **Why the last were last** | Slower machines | More work | More work |

The load is open loop, so the schedule sets most of the total time. The phases and the single records say more than that row.

## How the limits were counted

- **One record** needs 1 ms to its leader, a round trip of 2 ms to a follower, an fsync of 2 ms, and 1 ms to its consumer. The packet model is a C program that sends the same packets with the same batching, and has no broker logic. It ran twice on the main job's machines.
- **The rate** is bound by sending. The brokers sent 1.9 kB per record, for forwarding, two followers and five readers. The most that one of these machines sent over 8 s was 221 MB/s. Ninety such machines would carry 10 M records/s.
  That is a measured lower bound of the hardware's limit, so the true distance may be larger. The median disk wrote 1.5 GB/s in a burst of 256 MiB, and was never the limit.
- **A drain** is the backlog divided by that rate, less the 1.5 M/s that keep arriving after the power loss. The backlogs were 9.5 M and 54 M records.
- **A read-back** sends 235 B per record at 90 times 221 MB/s.

## What the machines waited for

**In the main job, records wait for batches.** At the peak, the oldest frame of a client's batch typically waited up to 15 ms. The means in the brokers were 8.8 ms for a forwarded batch's oldest frame, 4.7 ms until a block was cut, 7.4 ms until it was committed, and 0.6 ms until delivery.
Those intervals [trade latency for packets](flush-policy.md), and packets are the largest use of the cores.

**Its slowest brokers were those whose cores the host withheld.** Over the 90 brokers, the mean commit time had a correlation of 0.79 with the withheld time, and of -0.19 with the record rate. The slowest lost 0.57 of its 2 cores, and committed in 16 ms against a median of 7.

**In the overload, the load was uneven.** The median broker led 65,000 records/s and the busiest 94,000, while a tenth led fewer than 1,000. The p99 passed 1 s near 3.6 M records/s, when the count of handoffs began to rise by about 800 per second.
In the drain, the machines were idle for two thirds of the time, while a few leaders worked off their backlogs.

**After the power loss, one broker made the tail.** The keys reopened unevenly: 17 brokers led fewer than 500 records/s from 96 to 112 s. Broker 4 appended 5.0 M records after the restart, and the median broker 1.6 M. Before the fault, its load had been the median's.
It used 1.5 cores from 92 to 156 s, and its data thread waited for a core for half of that time. Yet its leader weight stayed at 100% until 170 s, after the backlog was gone. From 150 to 160 s, 87 of the 90 brokers used less than 0.7 cores.

The start after the power loss was mostly kernel time, with a cold page cache and 3 GiB to touch. The read-back's tail is not diagnosed: the machines were 64% idle, and 44,000 ranges were handed off meanwhile.

## What stands in the way

Nothing was tuned. By these measurements, the order would be:

1. Spread the keys evenly when they reopen, and move a backlog away from a saturated leader. The drain takes ten times its limit. Why broker 4 kept its weight is not diagnosed.
2. Keep slow brokers in use during an overload, instead of leaving a tenth of them without keys.
3. Send fewer packets. The network takes about three times the broker's user time in the main job, although a real network card would take much less.

## A failure of the measurement

The first set of machines also ran a second main job, a ramp to 4.5 M records/s and a power loss. Their samples exceeded the size that could be fetched, and the machines were given back before that was noticed. Only the progress rows of 59 generators remain, which all exited with 0.

| Run | Result, from the median generator's seconds |
|---|---|
| Main job | At the peak, the p50 was 28 to 34 ms, and the p99 72 to 155 ms, in every third second. The read-back took 4, 6 and 6 s. |
| Ramp | The p99 was 0.13 s at 3.2 M records/s, 0.26 s at 3.9 M, and 1.0 s at 4.1 M. |
| Power loss | The longest delay was 109 s. After the load had ended, the backlog drained at only 0.15 M records/s. |
