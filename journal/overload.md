# Overload, and the first runs on many machines

All runs used 2-core virtual machines whose network is a tunnel in user space. The simulator gives
tasks no duration, so it had shown none of this. Every row is one run, and machines differ by 2x.

## The cluster collapsed, and stayed down

Nine brokers got a tenth of the production load from 300 clients, which is the same load per broker
and per connection. Latency rose, leaders were suspected, and about 140 recoveries followed within a
minute. Throughput fell from 150,000 to under 10,000 records/s. Nothing was lost.

| Cause | Evidence | Change |
|---|---|---|
| A client sorted all its waiting records at every route or connection event | 72% of its I/O threads' samples | Waiting records are grouped by interval |
| A rejection scanned the held records of all connections | 44% of one data thread's samples | They are kept per connection |
| 300 clients each resent up to 4 MiB after a rejection, through the link that carries heartbeats | By reasoning; throughput stayed near zero after the first two changes | A congestion window |
| A copy of producer state asked another source after 25 ms without a page | By reading; transfers were over half of a data thread's samples | It waits 200 ms for a page in flight |
| Such a copy never ended | No open marker for 60 s | [One scan of the rows](producer-state.md) |

The first two changes alone did not stop the collapse. The third and fourth were measured together,
and together with a pre-touched heap of fixed size, so their separate gains are unknown. The nine
brokers then held 150,000 records/s without a recovery. With a rack cut off, they held 115,000 to
155,000 until the last cause closed a third of the keys.

The window halves when an acknowledgement takes longer than 200 ms plus twice the recent minimum, and
otherwise doubles per round trip. A constant limit would throttle a cluster whose disks are all slow.
The first version started every connection at 16 KiB. A client test expects the configured window
before the first acknowledgement, so only a reconnection or a large rejection starts small.

Two runs degraded at the same second, about 48, with a heap that could grow from 1 to 3 GiB. ZGC used
the whole heap before it collected, and first use of memory is slow on these machines. That is the
likely cause, but it was not isolated.

## Pacing did not help

At 55 records/s per connection, nearly every record is a packet. The guess was that longer intervals
would save half of the CPU. One run at 105,000 records/s changed them every 10 s:

| Client, ms | Block, ms | Acknowledgement, ms | Delivery, ms | Idle CPU of one broker | p50, ms |
|---|---|---|---|---|---|
| 20 | 4 | 100 | 4 | 16% | 38 |
| 20 | 8 | 100 | 8 | 17% | 42 |
| 20 | default | 100 | default | 15% | 46 |
| 20 | 4 | 40 | 4 | 17% | 48 |
| 10 | 4 | 100 | 4 | 19% | 45 |
| default | 4 | 100 | 4 | 24% | 49 |
| 20 | 4 | default | 4 | 21% | 49 |
| default | default | default | default | 19% | 49 |

The differences are within the noise. An interval of 20 ms can save at most 40% of the requests at that
rate, and TCP presumably sends its own acknowledgement where ours is withheld. The experiment was a
few hard-wired delays, and was not committed. Sending through a grid of gateway brokers would at best
halve the packets, by calculation, for a second hop and a second protocol.

## What the runs on 90 brokers showed

The figures are in [journal/runs/ninety-brokers.md](runs/ninety-brokers.md). The causes below come from those runs' logs. The
changes were measured in virtual time, one seed each, and "old" is the commit before all of them.

### Every range was handed off at once

Replacing lost followers, and restoring rack spread, each handed off every range within about 3 s: 65
of 90 end markers fell into one second. One compaction moved 4,700 of 5,700 ranges. Delays reached 5 s.
The pace was per joining broker, and nothing limited it for the cluster.

`HandoffWindow` now limits a shard's deferrable handoffs, counted per target stream: replacements,
rolls, moves for merges, and full layouts of more than 12 leaders that add none. Recoveries, drains,
forced handoffs, and plans that add leaders or shed excess load are not limited. The window starts at
12, so a small cluster moves a topic at once. It grows by one per handoff within 250 ms, and otherwise
halves. A constant floor would make the return of rack spread linear in the cluster's size, so the
floor is a sixteenth of the shard's streams.

A paced layout runs in hash order. A target stream can then be emptied and closed before its own turn,
so a closed target stands for its leader.

| `rack-loss --rate-divisor 200 --outage-seconds 40`, hops of 0.25 to 60 ms | Old | New |
|---|---|---|
| Ranges handed off in the 5 s after the return, of about 33,000 | 37,146 | 18,705 |
| Longest delay in those 5 s; in the next 55 s | 718; 681 ms | 436; 654 ms |
| Longest delay while followers are replaced | 514 ms | 582 ms |
| Leaders 5 s after the return | 90 | 60 |

The simulator gives tasks no duration, so it shows the pace but not the gain. The cost is that rack
spread returns later, and that the returned rack leads nothing until then.

### A rack cut delayed most keys

58 to 84% of the key buckets saw a delay over 400 ms, although a third of the leaders were lost. The
first guess, from 63 recoveries in the logs, was that healthy streams were fenced. Half of those lines
were of the old coordinator in the lost rack, which cannot confirm its leadership and fenced nothing.

The likely cause is the consumers. Each chose one of the three replicas at random, so a third of them
waited for the 750 ms silence timeout on every surviving stream. With five readers per key,
1/3 + 2/3 x (1 - (2/3)^5) = 91% of the keys can have a late delivery. No timeout is short enough for a
p99 within 2x.

Routes now say when most brokers lead the topic, since followers then add no capacity. A consumer whose
slice spans at most two streams reads from the leaders. A wider consumer still shares followers, because
it would need more connections, and socket writes limit fan-out. It still waits for the timeout.

### A backlog never batched

Some keys were 30 s behind when the rate had fallen to a quarter. `OverloadTest` reproduces two causes,
with one client that sends a broker 55 records/s.

- Each acknowledgement freed room for one record, so a client with a backlog still sent one record per
  packet, to a broker that was limited by packets. Small requests are now spaced by a third of the
  acknowledgement delay above 20 ms. Unlike the fixed intervals above, that costs a fast broker nothing,
  and by calculation saves 88% of the requests at a delay of 500 ms.
- The minimum window of 4 KiB carries 37 records/s at a delay of 500 ms. It is now 16 KiB.

| Cost per request; commit delay | Longest delay, old | New, as asserted |
|---|---|---|
| 30 ms; 2 ms | 4.2 s | Under 0.3 s |
| 100 ms; 2 ms | The 60 s send timeout | Under 1 s |
| 0; 800 ms | The 60 s send timeout | Under 1.5 s |
| 30 ms; 500 ms | 1.54 s | Under 1.5 s |

The two changes were not measured separately. One run of each version on real processes, with 900 clients
and three brokers of one core on a busy machine, was inconclusive. Both carried 30,000 to 60,000 of the
offered 150,000 records/s, and all records were equally late, which suggests that the generator was the limit.

### Failed sends after a power loss

0.9 M of 143 M sends failed, and the report had no error codes; it has them now. No delay exceeded 75 s,
so they were not timeouts. A client buffers 1.75 MB/s at the peak, so its backlog and 16 s of outage
filled half of its 64 MiB. The first key that returned then made it fail the excess with
`KEY_UNAVAILABLE`, which `OverloadTest` reproduces. Shedding now starts only when the buffer is 7/8 full,
and not within 10 s of an outage of all keys.

### False recoveries

Of 51 in the two minutes at the peak, 31 followed a single Assign that was unanswered for 500 ms, and
19 the suspicion of both followers or a lost quorum. During a surge, nearly every stream has an Assign
in flight. Two expected causes were absent: all timeouts already count ticks, so an observer's own
stall is no silence, and any frame already counts as liveness.

- While a busy leader's followers hear it, the coordinator waits 1.5 s for an Assign, and 1 s after the
  broker is reported down. One follower's suspicion ends both waits, and that is as fast as before.
- A follower's timeout is twice the longest recent gap, from 500 to 900 ms. A produce connection's is
  likewise 750 to 1,125 ms, since replacing one costs a relay, a probe and a resend.

| 30 brokers, 6,000 ranges; hops of up to 10 ms, of which 0.3% take up to 700 ms more | Old | New |
|---|---|---|
| Ranges falsely recovered in the 60 s before the rack cut | 12,449 | 200 |
| In the 70 s after its return | 28,407 | 941 |
| Longest delay of the rack cut, which also takes 7 Raft leaders | 1,448 ms | 1,765 ms |
| The same on 90 brokers, with hops of up to 60 ms and no spikes | 1,429 ms | 1,469 ms |

Both simulations used a changed `NetworkConfig` in `ScaleCluster`, which was not committed.

### Still open

- From an end marker to its open marker took 0.3 to 1.5 s, against milliseconds on one machine. See
  [producer state](producer-state.md).
- Leaders report the rate that they append, and not the rate that clients offer. A broker that cannot
  keep up therefore looks lightly loaded, and the layout takes nothing away from it.

## The second set of runs on 90 brokers

These ran at `e2cdc25`, with all the changes above and a [shorter handoff pause](handoff-pause.md).
Their separate gains are unknown. The figures are in [journal/runs/ninety-brokers.md](runs/ninety-brokers.md).

| One run each | Before | After |
|---|---|---|
| Surge: p99, boundary p99, maximum | 16.5 s, 15.8 s, 43 s | 0.49 s, 1.2 s, 3.0 s |
| False recoveries in the surge | 51 | 0 |
| Highest rate with a p99 under 100 ms | 250,000/s | 300,000/s |
| Rate at which a backlog drained | 2.0 to 2.3 M/s | 3.1 to 3.7 M/s |
| Sends that failed in a power loss at the peak | 0.9 M | 0 |
| Restart to first deliveries | 15 s | 18 s |
| Rack cut | At a third of the peak: 3.2 s, then spikes of 5.3 and 4.5 s | At the peak: 9.1 s, and some keys never caught up |

Nine brokers with a tenth of the load, at `8c657d1`, had passed the same rack cut with a longest delay
of 2.0 s, and 4.3 s after the return. That did not predict the result at 90.

### Still open

- **A new coordinator is slow on saturated cores.** The rack held 13 of the 16 shard leaders, because
  consecutive brokers lead consecutive shards. All were replaced within 1.4 s, and all 30 recoveries had
  started after 2.6 s. Each then took 3.2 to 7.6 s, and they ended in bursts about a second apart. A lone
  recovery on an established coordinator took 0.1 s, and 0.8 s during the cut. The likely cause is long
  tasks over 33,000 ranges in code that the new coordinator had not compiled, with its compilers at a low
  [priority](latency.md). It was not profiled. Forced splits were slow too: 200 took about 9 s.
- **A saturated broker sheds nothing.** Leaders report the rate that they append, so one that falls
  behind looks lightly loaded. That would explain the keys whose delay grew for 80 s after the cut, while
  the total rate held. A leader could report its clients' backlog instead.
- **Polling 304 topics is too slow for the generator.** It missed most seals of `surge-many-topics.json`,
  so that boundary p99 is of a sample.

`headroom.json` and `full-fan-out.json` were lost to an error in the start script, which started the
second on 39 generators while the first waited for them. The machine time did not allow a repeat.
