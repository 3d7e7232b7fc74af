# The rate of a broker of four cores

The goals were twice the rate of 0.4.0 (cc5502be) and more than Kafka 4.4, on three brokers of four cores. **All rows miss:** the gain is 1.3 at 220 B, and Kafka is 1.2 times as fast.
A saturated broker now uses 3.5 of its 4 cores, so the limit is its CPU time per record. This entry continues [the I/O loops](io-loops.md).

## Results

The brokers had pinned cores and heaps of 4 GiB on a virtual machine of 32 cores, with data in `/dev/shm`. `scenarios/scale-up.json` was shortened to 18 s, with 30% of its peak after 8 s of warm-up. The peak came at 16 s, and was 1.2 to 1.8 times each system's rate.
Values are random, so no block is compressed. Every delivery was checked, and no run had a violation. The new build is 4c7bfbe3 or one just before it, which also has the key index.
A cell gives each run's best five seconds in M records/s, and in parentheses the highest rate within a p99 of 50 ms. The ramp rises by up to 0.6 M records/s each second, so the latter is coarse.

| Load | cc5502be | 4c7bfbe3 | Kafka, no fsync | Goal |
|---|---|---|---|---|
| 220 B | 2.82 (2.51), 2.94 (2.17), 2.73 (2.17) | 3.73 (2.83), 3.81 (2.84), 3.71 (2.84) | 4.42 (3.38), 4.72 (3.37), 4.51 (3.37) | 5.6; **1.32 times** |
| Cores per broker | 2.3 to 2.4 | 3.4 to 3.5 | 2.8 to 3.0 | |
| With TLS | | 2.50 (1.44), 2.35 (1.43), 2.40 (1.80) | | 85%; **64%** |
| 100,000 named IDs | 1.08 (0.77) | 1.88 (1.54) | | 2.2; **1.74 times** |
| 1 KB \* | 0.79, measured earlier | 0.90 | 1.32 (0.99) | 1.6; **about 1.15 times** |
| 220 B, two cores \* | 1.69 | 2.36 (1.54) | | No loss |
| 220 B, one core \* | 1.32 (0.66) | 1.19 (0.56) | | No loss; unsettled |

Only the first row and TLS have three runs. The rows with \* ran on other virtual machines, whose hosts were noisier, and the three cells of 1 KB are from three machines.
Kafka had nine producers and partitions, a `linger.ms` of 5 and batches of 1 MB, which were the best settings of an earlier search. Its brokers left a core idle, so its rate is a lower bound.
The generator of cc5502be had nine clients with send buffers of 64 MiB, and the new one had twelve with 8 MiB.

**A real disk is not settled.** One run reached 2.1 M records/s, or 1.5 GB/s. The commits of all three brokers then hung for about 4 s, and the rate varied from 0.1 to 1.2 M until the disk was nearly full.
`dd` wrote 2.6 GB/s there, but only 4.5 GB at a time, so the disk's sustained rate is unknown.

## Where the time goes

These are the cores of one saturated broker at 3.3 M records/s of 220 B, and at 0.9 M of 1 KB, from `/proc`. A broker stores all records, and leads and delivers a third of them.

| Threads | 220 B: user + kernel | 1 KB | The largest parts, from profiles |
|---|---|---|---|
| Log writers | 0.27 + 0.56 | 0.28 + 0.85 | The memory file system allocates, zeroes and fills each page. The rest is the copy to the write buffer, and two checksums. |
| I/O loop | 0.25 + 0.47 | 0.25 + 0.57 | Sends take twice as long as receives. 43% of a send allocates and zeroes pages, since this kernel has `init_on_alloc`. |
| Delivery loops | 0.36 + 0.24 | 0.28 + 0.23 | A key slice is copied twice, first into a chunk that is also indexed. |
| Data loop | 0.35 + 0.03 | 0.28 + 0.03 | Routing, sorting and building blocks |
| Compiler, key index and control | 0.29 | 0.20 | The compiler takes half, because the runs are short. |
| Total | 2.9 | 3.1 | |

The kernel takes about 400 ns per record of 220 B, and 1,900 ns per record of 1 KB. With no user time at all, 3.5 busy cores would thus carry **8.7 M and 1.85 M records/s.** The rates are at 43% and 49% of that roofline.
The goal at 1 KB would leave 300 ns for all user time, which takes 1,500 ns now. The goal at 220 B would leave 225 ns, against 450 to 530.

Kafka's kernel time at 220 B is the same, at 370 to 380 ns. Its user time is 230 ns, because it neither parses nor sorts a record on a follower, keeps no check bytes, and delivers with `sendfile`.

With named IDs, the data loop is the limit, at 0.86 cores. The summaries of the three replicas take over a third of it, and admission most of the rest. Both mostly wait for cache misses.
With TLS, the one I/O loop is the limit, and a core stays idle. BoringSSL takes a seventh of that loop, and copies take a fifth. A second I/O loop gave 2.45 against 2.17 M records/s, in one run each on a noisy host.
It is not the default, because it has not run in the fleet.

## What was changed

The shares are from one profile each, as percentages of a broker's samples at 220 B. Runs vary by more than any one of these gains, so no rate was measured for them separately.

| Change | Gain |
|---|---|
| The tail cache retains the array of a block of 32 KiB or more, up to `storage.tailCacheHeapBytes`. | 3 to 4%: the copy into the cache and the readers' copies out of it are gone. That was measured with 64 MiB. The default is 48 MiB, so that all budgets fit into the heap. |
| A section skips its lookups up to the next stored sequence. Before, it did so only above the producer's highest one, which other leaders pass first. A leader with a backlog thus became slower still. | About 2% on such a leader |
| The data loop prefetches a request's bytes, and the pending entries of its producers. | Admission of named IDs takes 12% less. |
| The generator draws 32 keys at a time, and a scenario can set its send buffer. | With full buffers of 64 MiB, its collector took 5.5 cores and its client threads were the limit. It now takes 1 core. |

## The fall of the rate at 1 KB

The cause was the test machine. It returns free memory to its host, and the first write to such a page is four times as slow: `dd` wrote 0.29 GB/s per thread to fresh pages of `/dev/shm`, and 1.2 GB/s to recently freed ones.
A faster build uses up the touched pages sooner. The same build and load ran at **0.90 M records/s on touched memory, without a fall, and at 0.46 M on untouched memory.**
The runs above therefore touched the memory first. On the machines with \*, a script also freed pages just before they were needed, for all systems alike.

One real cause of a fall remains. The tail cache holds 70 ms at this rate, so a consumer that lags further is read from the disk. With two I/O loops and four times the admission per pass, those reads took 0.43 cores, and the rate was 12% lower.

## Sharing a thread at lower rates

Each hop between the data loop and its I/O loop costs a wake-up. A `HostedLoop` therefore runs the data loop's passes on the I/O loop's thread while both together are under 75% busy, and otherwise on its own thread.
The loops keep their queues, usage counters and liveness checks, so no handler changed. Moving sockets between the loops instead was rejected on paper, since a bridge would have to appear under a live connection.
A broker that forwards never shares the thread, because a long task of its data loop would delay the records of other leaders.

| `latency.json`, shortened to 26 s | p50; p99 in ms | Cores of broker 0 |
|---|---|---|
| Separate threads | 2.0; 6.2 | 1.61 |
| A shared thread, in the run before it | 1.8; 5.4 | 1.33 |
| cc5502be, alternating with the next row | 1.71; 4.6, then 1.52; 3.7, then 1.42; 4.3 | 1.22 to 1.29 |
| 4c7bfbe3 | 1.82; 8.3, then 1.74; 5.3, then 1.86; 6.7 | 1.43 to 1.75 |

**Latency is still worse than in cc5502be,** and the rest was not profiled. At 300 records/s, the median acknowledgement takes 1.00 ms against 0.96, in one run each.

## What failed

- **Huge pages for ZGC's heap** gave 3.26 against 3.25 M records/s.
- **The compiler's default options** made it take 0.7 cores throughout these short runs.
- **A parallel collector for the generator** was slower with full send buffers, probably because it follows the client's linked lists of records on one thread.

## Checks

`HostedLoopTest` moves a loop between its threads while three threads submit tasks. The simulator does not model that, since the loop's tasks still run one at a time.
On real brokers with two I/O loops, the audit's schedules `random 1 3 2` and `interrupted_handoffs 1 3 2` passed. Those schedules have no TLS.
A benchmark with TLS, two I/O loops, a pause, a kill, a slow disk, a restart and a wiped disk also passed. No network fault has run with TLS.

## What remains

1. Encode the frame of an unfiltered key slice directly from its blocks while a stream has few subscribers, and allocate short-lived chunks apart from cached ones. That is about 7% of a broker's CPU time.
2. Try two I/O loops with TLS in the fleet, and make that the default if it holds.
3. Measure on a disk with direct I/O and a known sustained rate. It would not charge the broker for the pages, which are a fifth to a quarter of its time here.
