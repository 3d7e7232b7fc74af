# Moving keys between workers

When 200 groups each restarted a worker every 4 s, release 0.2.0 reached a p99 of 15 to 32 s on three brokers of one core. Every join or leave
changed every slice, and each change replaced the worker's consumer. Two related faults were a restart loop that starved keys, and a storm of expired sessions.

## Keys that stay

| Option | Verdict |
|---|---|
| An unsubscribe message | Not built. Brokers of the previous release would need a second mechanism. |
| Replace only the session that has a removed interval, on the same socket | Chosen. Its other keys resubscribe in one round trip, and keep their prefetched records. |

The prefetch queue may hold records of a key that has left, and even returned. `BatchReader` masks them until it reaches the marker of that move.
A consumer with an end is still replaced.

## Keys that move

| Wait | Before | Now |
|---|---|---|
| For the owner's commit | The key stopped when it was revoked. A worker learns that from the answer to a commit, so it waited a whole interval. | It flows until the next commit, which also releases it. |
| For the new owner's heartbeat | Up to 1 s | The coordinator holds a *watch* per worker, and answers it at a change. |

In `GroupRebalanceTest`, a restart delayed records by 996 ms with every change but the watch, and by less than 500 ms with it. Heartbeats every 250 ms
were not tried, since they quadruple the requests; the watch adds a quarter.

Exactly equal shares make each change cut every slice. With a tolerance of an eighth, a join or leave among 200 equal slices changes at most 8.
`StickySlices` gives a new worker the slice of one that has left, so 20 replacements among 16 workers end with 39 intervals and no realignment.
Reserving a slice for its absent worker, as Kafka's static membership does, was rejected, because its keys would wait for the whole restart.

A killed worker that restarted within its session timeout joined beside its old session, took keys from all others, and never got its own back. Ending the old session at once is unsafe, since names need not be unique.
The new worker now waits until the other of its name commits or expires, and in the second case takes its slice in one move. The cost is one commit interval for a second worker that really shares the name.

## A restart loop

A dead HTTP worker stays a member until its processing timeout, so a loop keeps several in the group. Keys passed between them at joins as well as at expiries,
so a rule for expiries alone was not enough. Names were no evidence either: they need not be unique or stable. `GroupBalancer` uses commits and seniority.
With a timeout of 10 s, the longest delay fell from over 100 s to 10 s on real processes. Without the rule about stalled workers, the simulated loop has 45 to 48 s, which is its length.

That rule still let keys hop between dead workers that joined between two commits of the others: restarts every 480 ms gave 12.8 s. A worker now gives no keys away before its first commit, while others are committing.

## Expired sessions

The first guesses were a missing backoff of joins, and sessions that are renewed too late. Neither was changed. The causes that tests confirm are these:

| Cause | Fix | Test in `GroupSessionTest` |
|---|---|---|
| A broker stops reading a control connection at 256 unanswered requests. 4,800 workers on one client thus need answers within 53 ms. | One connection per 64 workers | `thousandWorkersOfOneClientKeepTheirSessionsWhileAnswersAreSlow` |
| A heartbeat was repeated after 500 ms on a new connection, and a worker that awaited keys sent five per second. | The timeout follows the last latency, up to 1.5 s. The watch replaces the polling. | `slowAnswersDoNotMultiplyTheHeartbeatsOfAWorkerThatAwaitsKeys` |

## Measurements

Three unpinned brokers, records of 216 bytes, 300 ranges, four clients, and one commit per worker and second. The 32-core machine was shared, at a load average of
30 to 50, and each figure is one run. The new build also has the brokers' chunk cache, which explains most of the replay's gain. No run had a gap or a repeat.

| | 0.2.0 | `a092903c` |
|---|---|---|
| 200 groups of 8 restart a worker every 4 s, at 3,000 records/s: p99 and maximum | 987 ms, 2.8 s | 89 ms, 403 ms |
| The p99 of an unrelated consumer meanwhile, in two windows | 29 and 80 ms | 28 and 29 ms |
| 600 groups of 32 at 200 records/s: commit p99 in the last three windows | 893, 336 and 692 ms | 145, 144 and 128 ms |
| Expired sessions in that run | 0 | 0 |
| 64 workers replay 648 MB: time and disk reads | 8.8 s, 15 GB | 1.3 s, 0.34 GB |
| The same with 16 workers | Not run | 3.5 s, 0.79 GB |
| The same with 1 worker | Not run | 1.4 s, 0.27 GB |

The load average rose during the run with 16 workers, and it was not repeated.

**Groups still fail on brokers without spare CPU.** Three scenarios ran at once on one otherwise idle machine, each with three brokers of one core, in three runs per build.
The brokers were saturated from the start. `a0a68b40` lacks the second fix of the previous section.

| | 0.2.0's client and read path | `a0a68b40` |
|---|---|---|
| `group-restarts.json`: deliveries/s, of the required 1 M | 0.04 M; two runs did not finish | 0.46, 0.47 and 0.57 M |
| Its plain consumers' p99 | 2.7 s | 78, 75 and 92 ms |
| 600 groups of 32: expired sessions in 30 s (two runs finished) | 11,753 and 8,699; no recovery | 3,994 and 1,492; the lag fell at the end |

The groups of the first scenario never caught up, and its checker counted 9,000 to 75,000 violations, whose kinds were not recorded. An overloaded repeat had only
duplicates and an unfinished drain. Duplicates are expected once sessions expire, but were not traced to expiries.

## Why groups fall behind on one core

In `group-restarts.json`, a broker's core went to the C2 compiler (28%), delivery (25%), the control loop (23%) and the write path (15%). The compiler was still that busy after 40 s.
Delivery sent about 4,000 frames/s, with 7 records per tailing frame and 28 per lagging one, and half of its time was socket writes. The [read path](chunk-cache.md) has the brokers' changes. These were added:

| Change | Evidence |
|---|---|
| A client's narrow slices [share a replica ranking](replica-selection.md#rankings) | Twelve slices use one socket. |
| All shards start their group rounds at the same wall-clock instants, and settled groups are not planned | Not measured apart. In one profile each, the log's commit thread fell from 8% to 6% of the core, and the control loop stayed at 23%. |
| A starved coordinator extends sessions by its loop's timeout extension | `GroupShardTest.starvedCoordinatorExtendsSessions`; not measured apart |
| A client keeps waiting on a connection that still answers other heartbeats | Removed before it was committed. One seed showed 39 connections instead of 65, but five seeds showed 32 to 54 against 32 to 57. |

Both builds then ran three times, alternately, on an otherwise idle 32-core AMD EPYC machine. Three scenarios ran at once on separate cores, each with three brokers of one core and records of 216 bytes.
The baseline is `40ce475c`, which is 0.2.0 with the newer benchmark. The runs of `group-restarts.json` were ended before their report, so their rates are samples of one second, and their final checks did not run.

| | 0.2.0 | With these changes |
|---|---|---|
| `group-restarts.json`, M deliveries/s of the required 1.0, at 10, 20 and 30 s | 0.01 to 0.52 | 0.35 to 0.54 |
| The same at 40, 50 and 60 s | 0.07 to 0.31 | 0.70 to 1.89 |
| Its plain consumers' highest sampled p99 | 0.9, 10 and 1.0 s | 0.1, 44 and 39 s |
| `group-many-workers.json`, expired sessions in 40 s | 12,749, 11,217 and 14,107 | 1,088, 1,003 and 322 |
| Its deliveries/s in the last 5 s, of the required 120,000 | No report, 3,000 and 20,000 | 525,000, 511,000 and 174,000 |

**Both scenarios miss their targets.** The groups gain only after half a minute, and had not caught up at the end. The plain consumers are worse than before in two runs. The likely cause is that one
falls behind at the start, and then gets no more per turn than a slice of an eighth. The finished runs had no violation except the unfinished drain.

With unpinned brokers on a busy machine, `group-many-workers.json` delivered everything without an expired session, at a p99 of 1.0 s (one run). Its 19,200 slices need about 40,000 subscribed intervals by calculation, far below a broker's limit.
On that machine, 64 workers of `group-replay.json` read 1.5, 1.4 and 1.4 times their 662 MB, in 3.5, 6.5 and 5.4 s including their joins. One worker read it 1.06 times in 2.9 s, so more workers were still slower.

## A storm of control connections

The following runs had three brokers of one core, and a generator on three or nine more. The cores were reserved, but the rest of the 32-core machine was busy. Each figure is one run.

Counters in the client showed what the profiles had not. A response that was 500 ms late made a client suspect the broker, replace its control connections, and repeat the requests. The handshakes then timed out after 200 ms.

| Rule | New control connections per second in `group-restarts.json`, from 10 to 20 s | In `group-many-workers.json` |
|---|---|---|
| Keep waiting on a connection that delivers late responses. It failed, because a new connection has delivered nothing. | 750 to 930 | 370 to 700 |
| `SlowBrokers` (`db518b03`): after a late response or handshake, all connections to that broker wait for three times its latency, and at most 3 s longer | Below 4 | 90 to 350 |

The second rule replaces the heartbeat's own adaptive timeout. Its cost is that a client leaves a broker up to 3 s later if that broker was slow just before it failed. By itself it raised neither scenario's deliveries.

Three more changes were not measured apart:

- A worker sends no watch while its heartbeats take over 500 ms. Watches were about two fifths of the requests in an overload.
- `RequestRouter` no longer visits every pending watch at each tick, which took 9% of the control loop.
- `JitWarmUp` runs a group.

## Catch-up on a starved loop

Two guesses were wrong: that short chunks had fragmented the cache, and that workers waited for disk reads. Counters showed 1,200 of a broker's 1,300 subscriptions queued with credit, and none reading.
The delivery thread had a fifth of the core, so a pass of its loop took 20 ms. The catch-up task got 1 ms of each, by the clock, and sent about 17 frames.

| Budget of a catch-up task | M deliveries/s from 10 to 50 s, of the required 1.0 |
|---|---|
| 1 ms | 0.33 |
| As long as it has waited, up to 15 ms | 0.65 |
| The same, but at most 1 ms of estimated writes (`1c744b6b`). This build also has the fair order of turns. | 0.57 |

The second failed both cases of `CatchUpOrderTest`, and was never merged. Where writes are slower than their estimate, each task lengthens the next, and a live consumer waited 914 ms.

## Present results

| Scenario | `40ce475c` | `1c744b6b` |
|---|---|---|
| `group-restarts.json` | See above | 0.68 M deliveries/s. A plain consumer fell 34 s behind. The drain ended 15 s after the load; the run was stopped before its report. |
| The same with 40 groups on 80 clients, from 30 to 60 s | Not run | Plain consumers: p99 64 ms. Groups: p99 101 ms, and a maximum of 782 ms. No violation. |
| `group-many-workers.json` | See above | No expired session and no violation, but a p50 of 2.7 s and a p99 of 26 s |
| A replay of 3 M records by 1, 16 and 64 workers | 3.7 s, 5.7 s, and unfinished after 38 s | 1 worker: 0.9, 1.4 and 1.3 s. 16: 1.7, 1.2 and 1.4 s. 64: 3.8, 1.3 and 2.5 s. |
| A worker that restarts every 2 s, with a timeout of 10 s | Not run | The longest delay is 10 s. |

**Only the last row meets its target.** The replays of each build shared one cluster. Those of `1c744b6b` followed a first one of 3.0 s, and all ten together read 1.0 GB from disk for 0.66 GB of records.
With a drain timeout of 1 s, an overloaded run also reported `LOST`: the checker takes a pause of a quarter of that timeout for the end of all deliveries.

## What remains

- A restart among 8 workers changes all 7 other slices twice, so 50 restarts per second cause about 500 moves. Lending a vacant slice to two workers for some seconds would cause far fewer.
- After a minute of load, the compilers still took 14% of a broker's core, and the write path 22% for 5,000 records/s.
- Heartbeats are not batched. One request per client and shard would help only clients with many workers.
