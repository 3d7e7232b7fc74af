# Runs on ninety brokers

Ninety brokers of 2 cores carry a surge to 1.5 M records/s with a p99 of 86 and 98 ms at its peak. A third run had 494 ms,
because the network lost links during the peak. On the same machines, release 0.1.0 (`02c387f`) had 461 to 522 ms, and Kafka
without fsync 274 ms. No checked run lost, repeated or reordered a record. [Costs at scale](scale-costs.md) has the figures
that do not depend on hardware, and [Benchmarking](../../docs/testing/benchmarking.md#several-machines) has the commands.
Every run on this page precedes the fixes of release 0.2.0.

| Condition | Value |
|---|---|
| Brokers | 90 virtual machines of 2 AMD EPYC cores in three racks; a pre-touched 1 GiB heap; 2 ms added to each fsync; no TLS |
| Network | It is tunnelled through each machine's own cores, and a round trip takes at least 2 ms. Processor speed differs between machines by up to 2x. |
| Generators | 60 machines of 4 cores; 300 clients with 100,000 producer IDs; skewed keys; about 220 B per record |
| Consumers | 600 services of a 1/120 slice each, which together read each record 5 times. Five services of one slice share a client, and therefore its connections; that saves four of five delivery writes. |
| CPU | A machine that uses up its 2 cores appears to be stopped for the rest of each 100 ms, so any burst of work raises the p99. |

## The surge on one topic

`surge-one-topic.json` rises from 150,000 to 1.5 M records/s, and holds that peak from 140 to 170 s. The topic splits from 4,096
to about 34,000 ranges, and merges back to 5,500. The table lists the runs in order, all on one set of machines. Latencies are in ms.

| System | Peak p50 | Peak p99 | Boundary p99 | Maximum | Recovered ranges | Note |
|---|---|---|---|---|---|---|
| Kafka 4.4, `linger.ms=50` | 128 | 274 | | 713 | | |
| Kafka 4.4, `linger.ms=80` | 142 | 285 | | 610 | | Followers and consumers wait up to 10 ms per fetch |
| Release `02c387f` | 191 | 514 | 754 | 3,391 | 0 | |
| A model of the packets alone | 23 | 42; 38 | | | | No broker logic, storage or JVM; two sets of intervals |
| Rangelog `6e04e206` | 40 | **86** | 67 | 614 | 0 | |
| Release `02c387f` | 156 | 461 | 317 | 2,179 | 0 | |
| Rangelog `6e04e206` | 37 | **494** | 434 | 4,817 | 739 | At least five machines lost links at about 165 s. Each earlier second of the peak had a p99 of 68 to 92 ms. |
| Release `02c387f` | 196 | 522 | 475 | 4,489 | 0 | Two machines still lacked links at its start |
| Rangelog `6e04e206` | 37 | **98** | 79 | 643 | 0 | Records timed on one clock had a p99 of 105 ms |
| Target | | 100 | 150 | 750 | 0 | |

Two further targets are **missed**. The p99 is 2.3 to 2.6 times the model's, where the target is 1.5, and about a third of
Kafka's, where the target is a fifth. The bound on the clock error was 4 to 12 ms, and up to 20 ms for release 0.1.0.

The runs of release 0.1.0 ended at 171 s, just after the peak. Kafka ran `fast-surge.json`, which reaches the same peak after 70 s. It had no
fsync, 180 evenly assigned partitions, `batch.size=65536`, `fetch.min.bytes=65536` and, in the first run, `fetch.max.wait.ms=20`.
Only these two settings were tried.

![Latency, rate and range count in the first run](scale-surge.svg)

### Where the time goes

Each cell has the p50 / p99 of the median second, in ms, for each of the three runs.

| Records/s | Rangelog | Release `02c387f` |
|---|---|---|
| 150,000 | 22 / 46, 21 / 53, 23 / 54 | 16 / 47, 15 / 42, 17 / 70 |
| 500,000 | 31 / 58, 28 / 63, 30 / 61 | 38 / 145, 32 / 136, 48 / 214 |
| 1,000,000 | 35 / 64, 32 / 69, 34 / 82 | 117 / 340, 91 / 303, 126 / 403 |
| 1,500,000 | 40 / 82, 36 / 76, 38 / 95 | 194 / 502, 157 / 447, 195 / 513 |

At low load, the [forwarding hop](../../docs/design/forwarding.md) and its batching make the median 6 ms slower than direct connections.

| [Stage](../../scenarios/README.md#latency-stages) at the first run's peak | Client queue | Forwarding | Leader queue | Commit | Delivery | Loop delay |
|---|---|---|---|---|---|---|
| p50 / p99 of a batch's oldest item, rounded up, ms | 20 / 30 | 15 / 30 | 7 / 20 | 10 / 30 | 0.2 / 7 | 0.3 / 10 |

Most of that is deliberate. A broker lengthens its flush intervals when it measures queueing, because packets limit these machines. A
record costs the clients 0.09 socket writes, against 0.49 in release 0.1.0, and the brokers 0.25. The broker process uses
0.48 cores, and the rest of the machine, mostly its network, 0.80. Acknowledgements return through the forwarder, so they arrive later than deliveries:
their p50 is 58 ms and their p99 117 ms.

## Other loads

`headroom.json` ran once at `6e04e206`, with `p99Limit` raised to 250 ms so that it would continue. No range was recovered.

| M records/s | 1.0 | 1.5 | 1.75 | 2.0 | 2.5 | 2.75 | 3.0 |
|---|---|---|---|---|---|---|---|
| p99 of three 5 s windows, ms | 67 to 71 | 83 to 91 | 80 to 85 | 95 to 104 | 135 to 177 | 184 to 214 | 187 to **414** |
| Target, ms | | 100 | | | | | 250 |

Each of these rows is one run. The last two ran on other machines, with earlier code.

| Load | p50 / p99, ms | Target p99 | Note |
|---|---|---|---|
| The surge from 2,000 clients with 500,000 producer IDs | 69 / **193** | 1.5x that of 300 clients | `8591553a`; maximum 2.5 s; no recovery |
| The topics of `surge-many-topics.json` | 71 / **184** | 1.5x that of one topic | An experimental build near `06341987`, whose intervals varied; 40 generators and a ramp of 55 s |
| `full-fan-out.json`: 9 M deliveries/s and 5,192 splits | 30 / 74 | 100 ms | A build shortly before `e63ebb5`. The packet model with 600 readers has 18 / 35 ms. |

## Faults at the peak

`peak-rack-cut.json` ran once at `85f4234b`, and `peak-broker-faults.json` once at `2b734f68`, at 1.5 M records/s while ranges
split. Half of the brokers lacked the compiler options of `packaging/broker-jvm.options`. No send failed, and a read-back found every acknowledged record.

| Fault | Target | Result |
|---|---|---|
| A rack of 30 brokers, with the topic's coordinator, is cut off from 108 to 148 s | No record over 3 s | 2.3 s |
| From 5 s after the cut | p99 within 2x | At the limit: the median second had 142 ms, against 73 ms before, and the worst 213 ms. |
| The rack returns | No record over 750 ms; spread and balance within 60 s | **Missed:** 1.3 s. Leaders were still moving when the run ended, 47 s later. |
| One broker is killed | Its keys within 750 ms; other keys' p99 within 1.5x | 676 ms; 87 ms, against 75 ms before |
| One broker is paused for 20 s in a seal | Its keys within 1.5 s; the same | **Missed:** 3.5 s; 80 ms. `8591553a` removes the likely cause, but was not measured here. |
| One machine keeps a quarter of its CPU | p99 within 1.5x after 10 s; no oscillation or recovery | 92 ms, and its stream was not recovered. Its keys first fell 8.7 s behind, and two other brokers shed load for 30 to 40 s. |
| Three brokers restart in turn | No record over 750 ms | 623 ms |
| The streams roll | Invisible in the p99 | 82 ms, against 75 ms |

In the second run, the busy coordinator was also reported down for about 2 s without any fault of its own, and was replaced. The cause is unknown.

![The rack cut at 108 s and its return at 148 s](scale-rack-loss.svg)

A power loss on every broker last ran before forwarding existed, at `e2cdc25`. Nothing acknowledged was lost, deliveries resumed 18 s
after the restart, and the backlog was gone after 47 s.

## 1,000 brokers

`thousand-brokers.json` ran before forwarding existed, at `e2cdc25`, on 60 machines of 4 cores, with the
[settings for shared cores](scale-costs.md#many-brokers-per-machine) and timeouts of 2 s.

| 300,000 ranges in 20 topics, 10,000 records/s | Result |
|---|---|
| 3,000 forced splits | Completed |
| A rack of 333 brokers cut off for 30 s | Longest delay 7.5 s, and 2.8 s at the return; no violation |
| Latency outside those periods | p50 15 ms, p99 153 ms |
| Control bytes/s per broker before the load (target: 2x of 90 brokers) | 7,400; 6,600 with 90 brokers and the same settings, at `afed30e` |

## Sizing

| Resource | Rule |
|---|---|
| Cores | Packets cost more than records, so fewer and busier clients are cheaper. On machines like these, 16,000 records/s per broker have a p99 near 90 ms from 300 clients, and near 200 ms from 2,000. Efficient batches reach the [single-machine figures](one-machine.md). |
| Rack loss | Two racks must carry the peak, so keep a third of the capacity free. |
| Heap | 1 GiB held 100,000 producer IDs and 40,000 ranges. Set `-Xms` equal to `-Xmx`, with `-XX:+AlwaysPreTouch`, where first use of memory is slow. |
| Disk | Three copies of rate x record size x retention, divided by the brokers. A record is written once or twice per copy. |
| Network | Per record: 1 copy in from the producer, 2 between brokers, 1 more if it is forwarded, and 1 out per service that reads it |

## Not measured

On 90 brokers: TLS, one consumer per client, a rack cut that spares the coordinator, repair after a rack loss
(`peak-rack-repair.json`), a restart of all brokers in turn, and machines with more cores or a hardware network.
