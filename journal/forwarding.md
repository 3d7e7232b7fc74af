# Forwarding through ingress groups

At 1.5 M records/s, 300 clients and 90 brokers had 27,000 produce connections of 55 records/s each,
and a p99 of 580 to 631 ms. The broker process used half a core; packets used the rest.
[overload.md](overload.md) had rejected a second hop by calculation. A model of the packets alone showed
that this was wrong: direct connections reach a p99 of 123 ms at best, and one hop 50 to 63 ms.
[docs/design/forwarding.md](../docs/design/forwarding.md) describes the result.

## The two designs

| Design | Commit | Mechanism |
|---|---|---|
| Direct, paced | fc71ca8, removed by 641b4e2 | Each connection waits 0 to 80 ms between requests, by the queueing delay of its acknowledgements |
| Ingress groups | 73899db, 2b5054d | One link per group, with channels to the group's leaders |

The choice first rested on the packet model. One later run of `fast-surge.json` at fc71ca8 confirmed it: p50 / p99 was
110 / 442 ms at the peak, with 0.22 client writes per record. On the same machines, 02c387f had 156 to 196 / 461 to 522 ms with about 0.5 writes.
Pacing thus lowers the median, but hardly the tail. That commit also lacks the later work on the producer table.

All runs below are `surge-one-topic.json` at its peak (220 B, five readers per record, 2 ms fsync), on 90
virtual machines of 2 cores. Each row is one run, and gives the median second.

| Variant | p50 / p99, ms |
|---|---|
| 02c387f, on an earlier cluster | 190 to 221 / 580 to 631 |
| Groups alone; client, peer and block intervals of 8, 4 and 4 ms | 66 / 200 to 300 |
| The same with 16, 8 and 8 ms | 47 / 120 |
| The same with 24, 12 and 12 ms | 49 / 112 |
| 16, 8 and 8 ms, with a faster producer table | 39 / 87 |
| **Adaptive intervals**, with that table | 41 / 89 |
| Adaptive intervals of half the length | p99 130 |
| The packet model on these machines | 24 / 46 |

The model's best intervals were too short for the real broker. Each socket write runs the network tunnel for
about 100 µs on the data loop's core, and the slowest machines saturated. The first cap on the interval, set
from the model, was therefore wrong by a factor of 2.5. A longer interval for acknowledgements than for
requests gained nothing. With adaptive intervals, a record costs 0.12 client writes and 0.22 broker writes.

## What forwarding costs

| Cost | Amount |
|---|---|
| Bytes, by calculation | Nine of ten requests cross the rack once more. A frame has about 7 bytes of header in place of 5, and a batch 25. With two followers and five readers, that is 8.9 copies of a record in place of 8. |
| CPU of the broker process | 0.48 cores with the faster producer table, against 0.50 before both. Forwarding alone was not isolated. |
| Latency at low load | Worse: at 150,000 records/s, p50 / p99 rose from 17 / 52 ms to 23 / 55 ms, including the pacing of blocks and deliveries. Clusters under nine brokers, and clients of few leaders, are unchanged. |
| TLS | One more decryption and encryption per request, and 18 handshakes per client in place of 90. Drawing new standbys adds 9 handshakes per 30 s. Not timed. |
| Failures | A paused broker delays the keys of its group by up to 0.3 s for a tenth of the clients. |

## Decisions

- **The forwarder runs on the data loop.** Another thread would add wake-ups on two cores, and a tenth of the
  channels end at the forwarder itself.
- **The forwarder sets its clients' interval.** Only it knows how many links it serves. See
  [flush-policy.md](flush-policy.md) for the rule.
- **Liveness is an echoed timestamp, not a heartbeat.** The age of the oldest batch without an echo detects a
  paused, a slow and a half-connected forwarder alike. Heartbeats detect only the first.
- **A client leaves a forwarder only for a standby that is provably faster.** A fixed timeout of 250 ms would
  make all clients reconnect whenever the whole cluster is slow.
- **A voluntary change of path probes first, and drains.** Closing at once is as safe, but a sequenced producer
  would see `DUPLICATE` without any failure.
- **A client whose forwarder and standby are both silent goes to another rack at once.** The design tried the
  leader directly first, which would add 750 ms to a rack cut.
- **Clients balance by two choices.** The first version ranked the members at random and returned to the
  first. That gives 30 ± 5.5 links per broker and ignores slow machines. Its gain was not measured alone.
- **Low rates are forwarded too.** Staying direct would restore the latency at 150,000 records/s, but every
  client would change its paths during a surge, and 2,000 idle clients cost a broker 8,000 heartbeats per second.
  A threshold on the leaders' total packet rate was not tried.

## What failed

- The rule for full batches first counted transmitted bytes. A slow channel's credit kept that rate under the
  threshold, so the client stayed forwarded with a backlog of 11 to 20 s in the simulator. It now counts queued
  bytes, and the longest delay is 0.9 s.
- **2,000 clients collapsed** at 73899db: p50 / p99 of 30 / 83 ms at 150,000 records/s, 130 / 500 ms at 500,000,
  and 470 / 13,000 ms at the peak, with 5,709 ranges falsely recovered and nothing lost. An echo left unpaced
  after 50 ms, so longer intervals saved no packet. Timeouts then moved clients to standbys and to direct
  connections. 2b5054d paces the echoes, scales the timeouts, and makes each rack one group when there are
  many clients. That is 67 + 29 links per broker in place of 200 + 9.  Together with a higher limit on the intervals, that gave 103 / 248 ms at the peak, and no recovery. At 150,000
  records/s it was about 44 / 112 ms, which is worse than before.
- The standby's smoothed delay lagged behind a general slowdown, because it has few samples, so clients still
  failed over. `clientKeepsItsPathsWhenAllForwardersAreSlow` found that. Its latest round trip now counts too.

- After a rack returned, clients took its brokers for dead until their next refresh, and remembered the failed paths
  of 40 s before. For 15 s, brokers had up to 76 links to other brokers in place of 10, and the p99 was 250 ms. A route
  into a group without a running member now revives the group, and a path's failure expires after 10 s.
- A direct connection that was cut in one direction was never left, because the leader's heartbeats kept arriving. Two
  random seeds found that. Heartbeats now carry the count of received records.

## The grid

bd8df58b gives a client of a cluster with very many clients one link. Its forwarder passes each channel along its row,
to a second forwarder in the leader's group. One run with 2,000 clients and 500,000 producer IDs changed over at the peak.

| Topology, in the order run | Client links; interval | p50 / p99 of successive 10 s, ms |
|---|---|---|
| One group per rack | 67; 55 ms | 101 / 263, 102 / 247, 91 / 211 |
| Grid | 22; 29 ms | 87 / 213, 89 / 216, 82 / 187 |
| Grid, with [square-root intervals](cpu-quota.md) | 22; 23 ms | 74 / 179 |

The grid halves the first wait, but adds a second one, and a second copy of each frame on machines that have no CPU to spare. The
remaining gain is no larger than the drift within either row. It would also need a fast detector for a paused second forwarder, and a rack loss would
interrupt the paths to healthy leaders. 353f7ab3 removes it.

## Checks

`ChannelTest` has a test for each rule of channels, and `mutations/channel-*.patch` removes five of them. Two
model-run audits on one heavily loaded machine paused and killed the busiest forwarder, and paused a rack. Both
had no violation: 12 brokers with 598,000 appended records, and 9 brokers with TLS, tokens and 538,000. Every
broker forwarded. The first also found that a socket option on an already closed connection halted a resumed broker.

A campaign of 71 random seeds, changed to draw only 9 to 12 brokers, passed at 2b5054d. 70 of them forwarded.

## Groups that changed back

`ManyClientsTest` showed that all 151 clients chose one group per rack, and then returned to the smaller groups. Regrouping closes a
client's channels until its next record, so the count that had caused the change fell. The count now decays with a half-life of about
1 s (`c752e590`). The run with 2,000 clients predates this, and whether it oscillated was not checked.
