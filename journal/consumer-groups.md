# Consumer groups

Services had to split a cursor among a fixed set of workers and store the pieces themselves. The
goal: 600 groups of 8 workers that commit every second, a dead worker's keys flowing within 5 s, and
exactly-once output into a database whose store knows nothing about key slices.

## Where the state lives

| Option | Verdict |
|---|---|
| A compacted internal topic | Not built. It needs compaction, and puts commits on the data path. |
| Raft groups of their own | Not built. Every Raft group adds heartbeats, elections and placement work. |
| The Raft logs of the metadata shards | Chosen. `GroupShard` wraps the topics' state machine. |

Group entries start with a zero byte, which no Protobuf message does, and a shard that never had a
group writes none. Old logs and snapshots therefore need no migration: a 3-broker cluster written
by `3fd3b87`, with a snapshot threshold of 512 bytes, opened and served a group.

A group is on another shard than its topic, so deleting the topic cannot delete it atomically. Its
key includes the topic's ID, which makes it unreachable at once. Its coordinator polls the topic's
routes every 5 s for the slice layout anyway, and drops the group when the topic is gone.

## Moving a key

The usual rule, that a poll acknowledges the previous batch, fails for applications that process
asynchronously, and for HTTP. Here a revoked key stops at once, and is released when the
application's own commit covers what it has polled. One case is easy to miss: an application that
commits only its latest batch, which was polled after the revocation. Each batch therefore carries
the positions of all owned keys, and not only of those that are being read.

The consume protocol has no unsubscribe message, so a change of keys replaces the worker's plain
consumer. That drops its prefetched records and costs one `Locate` and new connections. It needed
no change to the delivery path.

A paused worker wakes with prefetched records of keys that have moved. Fencing its commit is not
enough for key order, so a worker returns records only within 95% of a session timeout after it
*sent* its last answered heartbeat, and a coordinator confirms its leadership before it answers one.
The cost: a group stops after 3 s without its metadata shard, while a plain consumer continues.

## Fencing outside the cluster

| Option | Verdict |
|---|---|
| One row per group | Every worker's transaction waits for one row lock. |
| One row per fixed bucket of keys | A commit updates many rows, and slices cannot follow brokers. |
| One row per slice, compare the generation | A claim of half a slice leaves a row whose owner can still commit. A transaction with an unknown outcome can also complete after its worker has read the row again. |
| One row per slice, compare generation and cursor | Chosen. |

Only the last was built. A cursor names its keys, so cutting keys out of a row changes it, and
fences its owner without a flag. The same comparison refuses a late or repeated transaction, and a
batch whose predecessor was not committed. Generations come from one counter per shard, so they
also rise across the deletion of a group.

## Lag

The age of the cursor is wrong on a quiet topic: after an idle hour, one new record would show an
hour of lag. The admin client instead reads from the cursor until every key has passed the oldest
record seen. A listing skips that for groups whose cursor is under 3 s old.

## What the simulator found

- **A cursor that expired although its worker was caught up.** A worker that waits in
  `notifyWhenReady` on a slice without records never polled, so it never committed, and retention
  overtook its stored position (seed 700085). A waiting worker is now woken every 5 s.
- **A workload that was too gentle.** The first 800 seeds were clean, but 30 seeds also missed a
  planted claim that fences nothing: workers were rarely replaced between a poll and its commit.
  They now stall there.

| Planted bug (`mutations/planted-group-*`) | Failing seeds of 1 to 60 |
|---|---|
| A key is granted before its release | 18 |
| A change of keys commits what was polled | 11 |
| A key is released before its commit | 6 |
| A claim fences nothing | 2 |
| Polls ignore the session timeout | 0; the first is seed 331 |
| A refused commit reports success | 0, and none through seed 400 |

Each of them fails the test that its patch names. The last one at first survived its scripted test
too: a woken worker's heartbeat goes out before its commit, so the client refused the commit by
itself. A second test holds the commit in the network until the worker is replaced.

## Cost

Each shard batches commits and heartbeats into at most one Raft round per 20 ms; no other interval
was measured. The figures are in [the manual](runs/features.md#consumer-groups): 4,800
commits/s cost about one core over three brokers, and did not raise the p99 of deliveries.

At first, every run had a commit p99 of 0.6 to 0.9 s. Two guesses were wrong:

| Guess | Test | Commit p99 |
|---|---|---|
| The benchmark's fixed-rate timer had a constant offset | Schedule each commit at an absolute time | 881 and 579 ms |
| All 16 shards take their snapshots together | A snapshot threshold of 60 MB | 705 ms |

The cause was in the client, not in the brokers, whose control loops were a third busy. Percentiles per half second
showed a p99 near 35 ms, except for two periods of 2 s that began with the **client's** garbage collections.
The benchmark's one committing thread used 88% of a core, and four fifths of that computed cursors.

A batch holds its cursor as a base and a chain of advances, which was folded into the base after 256 advances. A
commit walked 128 of them on average, each with several cache misses, since 4,800 workers take turns. A collection
slowed that thread below the commit rate, and its queue grew. The chain is now as long as the base has steps, from 8
to 256, so folding still costs a constant per advance.

| One profiled run each, load average above 90 | Commit p50 | Commit p99 | Maximum |
|---|---|---|---|
| A chain of up to 256 | 21 ms | 279 ms | 348 ms |
| **A chain as long as the base** | 21 ms | 59 ms | 194 ms |

Three more runs without the profiler, at a load average of 16 to 25, had a p99 of 43, 39 and 52 ms. The p50 fits
the wait for the shard's next Raft round, plus that round.
