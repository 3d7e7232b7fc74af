# Admission under overload

The current figures are in [docs/design/overload.md](../docs/design/overload.md). [overload.md](overload.md) has the earlier work in the client.

## Problem

With logs of 8 MiB/s and a topic at 10 times that, a quiet topic's p99 was 8.8 s, with 69 elections, 205 recovered ranges
and 127,077 failed sends (one run, 8-core VM). A broker took up to 48 MiB into its log, which is 6 s of that disk, and Raft
entries waited behind them. Likewise, one pass of the data loop read up to 2 MiB from every client before it sent a heartbeat.

## Options

| Option, compared on paper | Outcome |
|---|---|
| A lower delay target in the clients' windows | 300 minimum windows to each of three leaders are already 1.8 s of that disk. |
| A window on each leader that follows its commit latency | On 90 machines a healthy commit takes longer than the target, so it would throttle the peak. |
| Fair queueing inside the log | Streams would become durable out of order, and a group still needs a size limit. |
| **One queue before the leader, with a budget per resource** | Chosen. Everything behind it stays in arrival order, but short. |

A request is routed record by record, because 256 KiB are 32 ms of that disk. Topics overtake each other within a connection,
so a rejection is remembered until no earlier request waits, and a correction of send times covers only one topic.

## What each part gained

`OverloadTest` in virtual time gives the quiet topic's p99 to the acknowledgement, for one seed per value.

| Part | Without | With |
|---|---|---|
| Disk budget, at 3 and 10 times the capacity | 793; 2,306 ms | 54; 67 ms |
| CPU budget, likewise | 78; 116 ms | 30; 26 ms |
| A topic's share of its client's window, when both topics use one client | 721 ms | 53 ms |

On real processes, the commits before and after the queue ran alternately on the 32-core machine, with 216 B records.

| Limit | Quiet p99 before; after, ms | Thousand records/s before; after |
|---|---|---|
| One core | 471, 692, 418; 79, 92, 99 | 959, 1,021, 1,080; 849, 908, 878 |
| 8 MiB/s, one busy client | 987, 934, 1,409; 127, 60, 132 | 32.2, 32.7, 33.2; 30.8, 31.6, 31.6 |

**A saturated core thus carries 14% less than with an unbounded backlog,** probably because its batches are smaller and a
queued request is parsed twice. Both scenarios shared the machine's disk, whose burst allowance ended during each run. That
lowered the rates, and raised the second row's p99. The CPU scenario now has smaller records. Placement handed off about
20,000 ranges per run among the three equally saturated brokers, before and after; that cost was not isolated.

Below saturation, 8-core VMs with 2 cores per broker gave these values, before and after. Eight of 36 runs did not start, because
a port was taken; local clusters now select lower ports, which was not tried on those VMs.

| Load | Before | After |
|---|---|---|
| 150,000 records/s: p99, ms | 9.3, 10.8, 12.2, 14.0, 13.6 | 13.9, 12.2, 15.8, 12.2, 12.0, 12.5 |
| The same in two earlier sessions | 12.1, 9.6, 11.0, 15.5, 9.2 | 16.4, 14.5, 17.3, 15.7 |
| 300,000 records/s with 20 ms fsyncs, all acknowledged: p99, ms | 48 | 109, 39, 153 |
| A step from idle to 200,000 records/s with such fsyncs: p99, ms | 37, 37 | 36 |
| Records of 1 MB, per second | 136, 152 | 159, 155, 165 |
| `throughput.json`, shortened: thousand records/s | 560, 532 | 638, 468, 721 |

The p99 was higher on three of the four VMs, which is unexplained. On the shared 32-core machine, no round at 150,000
records/s deferred a record, and each thread's CPU time was equal within 2% in two pairs of concurrent runs. One guess is
that the first deferral after a stall discards compiled code.

## Failures on the way

- **A really throttled disk lost half of its goodput**: 14,700 against 29,100 records/s. Small groups no longer reached the
  size for [write-through](write-once.md), so every block was written twice. Writing all saturated groups through then cost
  15% in padding where nothing competed with the log. It now starts when other writes have halved the log's bandwidth, with
  twice the backlog: 27,100 against 29,300 records/s, and a quiet p99 of 651 against 1,638 ms, in one run each.
- **A lagging third disk delayed the others.** Its leader's window grew with its own write delay, so that a hung disk would
  not limit the followers. That held the quiet topic's median above 100 ms for seconds. The window now grows only while no group completes.
- **A disk with 50 ms per write stayed at a backlog of 280 KB** in `WriteCapacityTest`, because the average fixed cost stopped
  rising once groups were no longer small. It is now the minimum of the last three small groups.
- **The minimum backlog of 128 KiB** is 31 ms of a 4 MiB/s disk, which then counted as fixed cost. It is now 32 KiB.
- **A saturated disk counted as slow**, the likely cause of 24 Raft leadership changes in each of two VM runs. Raft now tolerates
  three times the delay at which streams move. Those VM runs were not repeated.
- **8 KiB of CPU budget per request** gave 300 clients no goodput that the noise of the VMs would show. It is now 1 KiB.
- **A follower's catch-up bypassed admission**, and the audit saw its disk reported as hung for 15 to 68 s. It now stops reading
  at eight times the admitted backlog, and one run of that schedule logged no hung disk. That run still missed the
  schedule's 150 s limit for health, as the audit's first run had: the other two disks set the pace and leave the follower no slack.
  Admitting about 10% less while a follower lags is the next step.

## The oldest records go first

Thirty clients offered twice the capacity of logs of 8 MiB/s for 15 s, and then half of it, with a send timeout of 30 s. In send order, no record would wait over 19 s, yet 4.2% of the sends
timed out. A log of each connection showed why: a connection's share follows its window, not its load. At one moment, the oldest records of one leader's clients were 0.4 to 27 s old.

| Option | Outcome |
|---|---|
| Serve connections in turn | Rejected on paper. Equal shares are what starves a client with more load. |
| Strictly by age | Rejected on paper. A client without a backlog would wait as long as the worst one, and in a lasting overload every record would reach the disk just after its timeout. |
| **By arrival time less a fraction of the age that the request states** | Chosen, with an eighth. A quarter left requests in the broker for up to 10 s, and clients then replaced their connections. |

Each row is one run on real processes, on a busy machine.

| Variant | Failed sends | Longest delay | Handoffs |
|---|---|---|---|
| Before | 71,276 | 32.5 s | 161 |
| A quarter of the age, and rerouted records merged in send order | 14,585 | 36.2 s | 2,682 |
| The same with an eighth | 0 | 27.5 s | 1,547 |
| Also a minimum share of the disk for each leader | 0 | 25.6 s | 258 |
| The final rule for that share, at `07f2689b` | 0 | 27.8 s | 600 |

The share addresses a second cause. Each leader admits by the headroom of its own disk, so the one with the slowest disk had none, and led a tenth of its share. Placement then took that
for a low load, and gave it more keys. An unconditional share, as in the fourth run, raised a quiet topic's p99 to 224 ms in `OverloadTest`, probably because the bandwidth estimate lags behind a slowdown.
It now applies only without headroom, and up to what the last tick admitted. `BacklogOrderTest` and `BacklogTest` test the order.

Leaders still share the disks equally, whatever their backlogs, and placement sees only the admitted load. That is the likely cause of the remaining 9 s.

## False recoveries on cold JVMs

One run on 90 brokers had recovered 45 ranges, which is one stream, 2 s after the load started. Its cause was not recorded.
An unbounded pass in interpreted code would explain it: `OverloadTest#burstOnAnInterpretedLeaderDoesNotSilenceItsHeartbeats` gets
such a recovery without the CPU budget. Real processes did not confirm that. With one core, no warm-up and a step to 150,000
records/s from 300 clients, the old code recovered nothing in two runs, the budget with 8 KiB per request recovered 32 ranges in
one of two, and the final budget none in two.
