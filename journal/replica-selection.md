# Which replica and which socket serve a consumer

After a rolling restart, the three brokers of release 0.2.0 delivered 653, 409 and 0 MB/s, because a consumer selected again only after a failure, and then preferred the brokers that
it was connected to. On a shared client, 50 lagging consumers also raised the live ones' p99 to 20 s.

## Returning

Every 10 to 30 s, a consumer moves each stream to the replica that its fixed random ranking prefers.

| Option | Verdict |
|---|---|
| Move after a handshake | Built first. A replica that is starting or behind would hold the subscription for 400 ms. |
| Subscribe to one hash of the stream, and move after a delivery | Chosen (`ReplicaProbe`). An idle stream does not move, and costs nothing where it is. |
| Brokers report their load, and clients move to the lower one | Built later, for [heavy readers](#heavy-readers) only. The variance of the ranking is 10% per broker for 200 consumers. |

A wrong guess led to the probe: a delay of 414 ms in `HealingTest.rollingRestartDelaysNoRecordByMoreThan100Millis` looked like such a held subscription, and stayed with the probe. The new random draws had exposed an old fault.
A recovery chose a broker that had just started as the leader, and that broker first waited for its peers' clocks. `SuccessorSelector` now prefers another survivor.

A consumer whose records are over 30 s old moves to each stream's first replica, so that replays share a cache. The age of the cursor would be the wrong signal, since it is old on any idle topic.
A broker that redirects as saturated is avoided for 30 s, and twice as long at each repetition.

An idle stream did cost something where it was: a topic with a burst every 10 s stayed in the wrong rack, because most probes fell between two bursts. From wire version 6, a probe asks for a confirmation, which an up-to-date replica sends at once.

## Heavy readers

On 90 brokers, the busiest broker delivered twice the median. Ten services read everything, and their random rankings gave some member of a set seven of the ten.

| Option | Verdict |
|---|---|
| Brokers redirect heavy sessions, by the gossiped load of their peers | Not built. Gossip is seconds old, so all sessions of a broker would move on the same stale figure. |
| Every session chooses by load | Not built. 590 small sessions already spread within about 6%, and each comparison costs two handshakes. |
| A session above 256 KiB/s and a 32nd of its broker's load asks the other replicas, at random times | Chosen (`HeavySessionBalancer`). It moves if the difference exceeds 1.5 times its own rate, so two brokers never swap it back. |

Equal readers end at most one reader apart. For the fleet, that is 4, 3 and 3 readers on top of about 3.3 readers' worth of filtered sessions, or 1.16 times the median by calculation. A consumer with a rack stays in it, whatever the load.

## Slow paths

A consumer used to leave a replica only after silence. `SlowPathSwitcher` now races a late session against another replica for a second.

| Option | Verdict |
|---|---|
| Move when the delay is high, and see | Not built. In a general overload, every consumer would move, and lose its broker's cache. |
| Probe one hash at the other replica | Not built. It measures no bandwidth, so it always looks better than a saturated path, even if the client's own network is the limit. |
| Read the same records from both, and compare the positions | Chosen. It costs a second of duplicate bytes, with a pause that doubles to a minute while nothing is gained. |

Three things went wrong in the simulator first:

- Four consumers shared one socket behind a slow network. A probe has a socket of its own, so it got half of the link and won. A win now requires that the probe's bytes were not taken from the session's socket.
- Thirty consumers that started behind all raced at once, and left before their broker had noticed its saturation. A consumer that has never been live now waits 10 s, in which the broker redirects a few at a time.
- A probe with 1 MiB of credit occupied a link of 60 KB/s long after its second. Its credit now starts at 32 KiB, and grows with what arrives.

In `ConsumerPathTest`, the delay is back under 50 ms within 5 s after a replica's link drops to 40% of the rate, and within 4 s after it gains 100 ms of latency.

## Rankings

Each consumer first drew its own ranking. The narrow slices of one client then used a socket to every broker, and socket writes are half of their cost. `ReplicaRankings` gives them one ranking until they add up to a whole topic.
Successive rankings prefer the racks in turn, so 60 consumers of one client divide exactly 20, 20 and 20. Between clients, the variance remains.

## Sockets

Sessions that are over 2 s behind share no socket with live ones. A backlog in the socket buffers also made a healthy connection time out: the heartbeats behind it reported a credit as
missing for longer than 750 ms. That timeout now restarts while old records arrive. `ReplicaSelectionTest.heartbeatsThatWaitBehindABacklogDoNotCloseTheSocket` passed without the fix until its backlog fitted into the socket buffer, because a broker queues no heartbeat
behind its own unsent frames.

## Measurements

One run each at `a092903c`, with 200 services on four clients and three unpinned brokers, on a shared 32-core machine at a load average of about 40. Neither had a violation.

| Scenario | Result |
|---|---|
| `fan-out-rolling-restart.json` at 3,000 records/s, about a minute after the last restart | The brokers sent 35, 43 and 47 MB/s, which is within 15% of the mean. |
| `catch-up.json` at 12,000 records/s, with 50 services resuming 10 s behind | They caught up in 2 s, during which the live p99 was 73 and 22 ms. Over the whole run it was 156 ms. |

At 36,000 records/s on brokers of one core that were saturated before the resume, the live p99 was 3.2, 3.5 and 10.5 s (`a0a68b40`), against 17.6 and 22.4 s with the old client and read path. Two of the three new runs caught up, and no old one did.

With the shared rankings and the second design of the read path, each row ran three times:

| Scenario | 0.2.0 | Now |
|---|---|---|
| `catch-up.json` with four clients, 150 live and 50 resuming services, on [brokers of one core](group-rebalancing.md#why-groups-fall-behind-on-one-core): time to catch up | Never | 4, 4 and 3 s |
| The live p99 in the worst second of the five after the resume; the target is 100 ms | 6.8, 6.3 and 10.6 s | 210, 55 and 143 ms |
| `fan-out-rolling-restart.json` at a tenth of its rate, unpinned on a busy machine: MB/s per broker, a minute after the last restart | Not run | 45, 43, 41; 44, 42, 41; 43, 42, 40 |

In the first 15 s after the brokers' start, before any consumer stopped, the live p99 of a second reached 0.7 to 1.5 s.

The gains of the separate sockets and of the shared replica were not measured apart from the brokers' chunk cache. The count of connections on 90 brokers was not measured either; the return ignores which brokers are connected, so it may rise.

## After a rack cut

On 90 brokers at `884e00cf`, deliveries trailed the acknowledgements by about 3 s after a rack was cut off. Replica selection was suspected. In a simulation of 30 brokers and 80 slices that lost the coordinator's rack, they
trailed by at most 0.75 s (4 seeds), so the delay was not reproduced. After a recovery, a consumer needs a `Locate`, and the benchmark's own topic counters stood still until the same second. Slow control requests are thus the likelier cause, which is not proven.
