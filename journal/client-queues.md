# A client's work per event

## Problem

A client that had fallen behind never caught up. In `scenarios/cliffs/many-topics-burst.json`, 96% of its I/O thread went into one route check, in which each of 500 topics scanned the records of all.
Five more paths walked or sorted the whole backlog: a rejection, a resumed route, each turn of a topic after a rerouted record, a new connection, and each tick with an expired record.
The cause was one design. Records were moved between a topic's waiting lists and a connection's queues, so every route change had to find them and restore their order.

## Options

| Option, compared on paper | Outcome |
|---|---|
| Restrict each scan to its topic | An earlier trial drained 8,700 records/s instead of 31,000, because the window was still scanned per topic. |
| Keep the queues, and add an index by key hash | A rejection finds its records at once. An overloaded leader rejects all keys, though, so its whole backlog would still move at each rejection. |
| One queue per fixed bucket of hashes | Boundaries do not follow buckets, and each request would merge thousands of queues. |
| **One queue per route interval, which holds a record until its answer** | Chosen. A route change attaches or detaches whole queues, and nothing is ever sorted for a resend. |

## Design

A `KeyQueue` holds the records in flight, and then the unsent ones. A rejection moves the boundary between them back, so it costs the records in flight of its own keys.
A `LeaderQueue` merges a topic's queues on one connection by send order.

**A new boundary must split a queue,** which visits its records. Handoffs move a run's boundary one range at a time, so a split at the boundary itself would be quadratic. `KeyQueues` halves the interval instead, and merges only
queues without unsent records. A record is thus moved at most once per bit of the boundaries. This bound is amortized: the first handoff in a run still visits that run's backlog about twice.

Timeouts follow one pointer through the send order, and forgotten spans are an epoch. Idle topics get no ticks, and a connection tells only its own topics of its close.
Two events still visit every topic once: a leader's new process, which voids all spans, and the removal of a deleted topic.

**Requests are large.** Each topic used to have an equal share of the window, which is one record with 500 topics. `RequestScheduler` now lets a topic with a backlog wait until it can send 16 KiB or a quarter of the window.
The price is that four stalled topics can fill a small window until their records are rejected. A full window also no longer restarts at its minimum whenever a handoff brings old records.

A record takes 40 more bytes of heap, which the budget of 128 bytes per record does not count.

## Checks

`EventCostTest` loads a copy of the client that counts every field read of the send path, so any scan shows without a clock. With 4,000 and 40,000 waiting records, the counts of seven kinds of event differed by less than 0.1%.
With 500 idle topics, those of four kinds differed by at most 4%.

## Measurements

Each figure is one run on an AMD EPYC virtual machine of 32 cores, where four scenarios ran side by side on separate cores. The commits alternated, and c99d27c4 also has other work of this release.

| Scenario | cc5502be | c99d27c4 |
|---|---|---|
| `many-topics-burst.json`: thousand records/s after the burst | 0; 0 | 26; 28; 28, with a stall of 6 s |
| The same with one topic | 48; 47 | 48; 48; 44 |
| `kill-all.json`: seconds from the first record until the backlog is gone | 36; over 36 | 26; 20; 23 |
| Its thousand records/s in the first 10 s | 174; 50 | 595; 669; 483 |

These cores are faster than those on which `kill-all.json` had collapsed for good. Its brokers carried a steady 700,000 records/s at both commits, which was all that was offered.

**The first result with many topics was a miss,** at 56% of one topic's rate. The client's requests were large, but the broker's admission gave each waiting topic an equal share of a round of 4 to 8 KiB.
Blocks had about three records, and a record took 130 B of the log instead of 87. A turn now admits at least 8 KiB.
The stall has another cause. With many streams, storage starts to flush at half of its tail cache, and frees that only when all streams are written, which takes over 8 s on these disks.

With that share, 1ed79028 ran three times on a more contended host. The 500 topics drained at 46,000 records/s, which is 95% of one topic's rate, without a stall or a failed send.
`kill-all.json` drained at a mean of 500,000, 690,000 and 680,000 records/s, with single seconds near 1 M. **The brokers' steady maximum is not established.** With 1.6 M records/s offered, they carried 380,000 to 610,000 on that host,
which is less than the 700,000 above, and the generator shared their machine.

## Wrong guesses

- Start-time fair queueing made a quiet topic wait 290 ms for a round of 64 backlogs, because its tag was just above theirs. Ordering by end time did not help while virtual time followed the latest start.
- Merging two queues by send order broke the order of their serial numbers, on which a correction of send times relies. They are merged by serial number.
- A correction of send times restored the minimum window, because it took records back before it set the clock. `SlowCommitTest` found that.
