# Following the bottleneck on 90 brokers

The p99 at 1.5 M records/s was about 0.6 s. [Forwarding](forwarding.md) and the [flush policy](flush-policy.md) have
their own entries. This one covers the measurement, and what else the profiles showed. The final figures are in
[journal/runs/ninety-brokers.md](runs/ninety-brokers.md). Unless stated, a figure is the median second of one 10 s phase.

## Making latency visible

- **Stages.** Each process keeps histograms of what it can time on its own clock. The benchmark scrapes the
  brokers' at both ends of the peak. A first reading, on nine brokers with 30 direct clients, was a commit p99 of 70 ms
  and a timer lateness p99 of 20 ms. The data thread ran for 25% of the time, and waited for a core for 52%.
- **Clocks.** The estimator forgot every probe after 2 s, so under load it followed slow probes, and its bound was
  65 to 127 ms. It now keeps the best probe until drift of 500 ppm would make it worse. The bound is 4 to 8 ms, and was 11 ms
  under the load of 02c387f. The records that return to their own generator need no second clock. Their p99 was within 1%
  of that of all records in every run without a starved generator, so the old bound had been pessimistic.

## What each change gained

| Step | p50 / p99, ms | Data thread, cores | Measured alone |
|---|---|---|---|
| 02c387f | 187 / 528; 194 / 696 | | |
| Ingress groups and shared consumer connections, with the model's intervals | 66 / 201 | | No |
| Intervals twice as long | 46 / 123 | 0.37 | Yes, within one run |
| Producer rows with a bitmap, and prefetching | 39 / 87 | 0.31 | Yes, in the next run |
| Adaptive intervals, and a choice between two forwarders | 45 / 83 | 0.30 | No |
| No second pause for few deliveries, and shorter block intervals | 43 / 87; 42 / 85 | | No |

The thread's figures are means over runs whose intervals varied.

**The producer table** was about 45% of the data thread's samples, nearly all of it in loads that miss the cache. Each of
100,000 producers sends 15 records/s to 90 leaders, so its previous record is often unacknowledged when the next one
leaves. Its set of sequences then has two spans, which took three more objects. The row now holds a bitmap of the 64 sequences
after the first span, for 8 more bytes. A block's rows are loaded in independent passes first, so that the misses overlap.
Applying blocks fell from 25% to 15% of the samples, and checkpoints from 10% to 7%. The young collector, which had
taken 1.4% of a core in bursts of 0.3 s, fell below 0.3%.

**Shared consumer connections** were not measured alone on the cluster. The scenario gives each client five consumers, and
with 60 generators they all read the same slice, so it saves four of five delivery writes there. A client with one
consumer saves nothing. On one machine, `surge.json` took about 10% less broker CPU, probably for this reason. Frames are not wrapped: a
`SESSION_SELECT` frame switches the session, so a delivery is still encoded once for all receivers. The cost is that a live
consumer's frames can queue behind a replay of the same client.

Sending one copy of a delivery for all sessions of a connection would have saved four fifths of the delivered bytes in this scenario.
It was not built, because real services do not share a client.

## What gained nothing

| Variant | Result |
|---|---|
| Shenandoah, or the serial collector with a 16 MiB young generation, both with huge pages; one rack each | The data thread took 0.29 and 0.28 cores, against 0.31 with ZGC |
| A scheduler slice of 3 ms for the data path's threads | p99 94 and 94 ms, against 83 ms |
| A slice of 1 ms for the compiler and collector threads | p99 98 and 96 ms |
| At most one pass of the data loop per 2 or 4 ms | 50 / 139 and 54 / 142 ms, against 48 / 159 and 46 / 123 ms; up to 5% less CPU |
| At most one pass of a client loop per 2 ms | The same latency, with 15% less generator CPU |

## What remains

The packet model's p99 is 46 ms, and 51 ms with intervals like ours. It then keeps 0.8 cores of a machine busy, and the broker 1.3.
Busy and stolen time together rarely passed 1.8 of the 2 cores, and some machines need 1.5 times as much for the same work, so those set
the p99. In the last profile, the producer table was about 30% of the data thread and socket calls 20%; no other method reached 5%. Not tried:
prefetching rows for the leader's duplicate check (8%), rarer checkpoints (7%), and moving ranges off slow machines.

## Failures of the measurement

- A script gave each run a fixed time slot, and assumed a set-up of 30 s. Pre-touching the generators' heaps made it
  60 s, so three runs were cut off 7 to 10 s into their peak, without a report or a final check for lost records.
- In the first Kafka run, 41 of the 90 brokers were nearly idle. The guess was that they had not registered when the topic was
  created, so the second run waited for all. It still had 37 such brokers, although each held six replicas. Kafka's placement
  probably gave them no leadership. An explicit assignment was not tried, and neither was a second linger time.
- On the second cluster, the host took 2.3 of generator 0's 4 cores. That generator sends or receives 3% of the deliveries, which is enough to decide
  a p99. It was 127 ms, and 102 ms after the machine was replaced. The release was not run on that cluster, so the 90 ms of the first
  cluster and these figures differ in both machines and commit.
- The run of `surge-many-topics.json` was stopped after its drain, before it wrote a report. It was probably deleting its 304 topics one
  at a time, which the benchmark now does in parallel.
- One exploratory run recovered 45 ranges without a fault, 2 s after the load had started on cold JVMs.

## The second series

[cpu-quota.md](cpu-quota.md) has the tuning. Before it, the complete runs had peak p99s of 90, 127 and 102 ms, against 750 ms
for 02c387f and 46 ms for the packet model. The 86 and 98 ms afterwards are from other machines, on which 02c387f and the model were
faster too. The complete runs therefore do not show the gain that the phases within a run showed.

- **Kafka had been handicapped.** With an explicit, even assignment of replicas, its p99 fell from 508 and 623 ms to 274 ms.
- **The first rack cut** ran on an experimental build near 06341987, with 40 generators and without a read-back. The longest delay was 5.1 s, the p99 on two racks
  283 ms, and the longest delay after the return 2.1 s. Recoveries took 0.9 to 2.1 s on a coordinator that, by calculation, received up to 6,600 route lookups
  per second. Brokers now combine repeated lookups. In the next cut, sampled recoveries took 0.2 to 0.5 s. That run had other changes too.
- **The second cut came 18 s late**, so its figures are from the report's windows, not from its named periods.
- **Sharing the network was a mistake.** Other tests added and removed machines meanwhile. One removal coincided with the loss of
  links that spoiled the second headline run. The budget then ended before the runs with TLS, many topics and one consumer per client.

## Release 0.3.0

The questions were those of [two thousand clients](many-clients.md#the-runs-on-90-brokers) and of [a failover's time](failover-timelines.md). The conditions were as above: 90 brokers of 2 cores with a 1 GiB heap,
60 generators of 4 cores, 220 B records, five readers per record, 2 ms added to each fsync, and no TLS. Each row is one run without a violation, at 1.5 M records/s.

**The first set of machines was noisy.** The host withheld 0.12 cores from the median broker, and 0.7 to 1.1 from the worst. Even the model of the packets alone missed 100 ms there.

| Run | p50 / p99 / maximum, ms | Range handoffs |
|---|---|---|
| Packet model, 300 clients | 31 / 152 | |
| Packet model, 2,000 clients, with intervals of 30, 10, 8 and 16 ms | 54 / 210 | |
| `d3357f26`, `fast-surge.json` with 2,000 clients and 500,000 IDs | 111 / 367 / 1,491 | 10,340 |
| `884e00cf`, the same | 135 / **12,780** / 31,719 | 33,221 |
| `884e00cf`, `peak-rack-repair.json`, before the cut | 58 / 328 / 1,982 | 138,002 in the whole run |
| The cut | 94 / 9,175 / 12,124 | |
| On two racks | 130 / 6,095 / 23,593 | |
| During the repair | 109 / 15,401 / 29,491 | |

That was a regression, which neither one machine nor the simulator had shown. The generators were not the cause: their scheduling delay had a p99 of 19 ms, and clients stayed on their forwarders, with 0.075 writes per record.
Brokers changed their leader weights 152 times, against 34 in `d3357f26`. Each change moved keys, and each move [copied a producer table](handoff-pause.md#a-saturated-source), which made more brokers look slow.

**The next question** was whether 90 brokers of 4 cores carry `target.json`, and what limits them. A tenth of it does not fit 32 cores, and a worker's count of brokers exists only at full size.

That run had TLS, a 4 GiB heap and 60 generators of 8 cores. Its ten full readers were plain consumers. It had the faster table copy, the first corrections of the leader weights (not that of the bandwidth check), and the [limit on delivery writes](many-clients.md).
A script's time limit ended it at 94 s, because the set-up had taken 135 s. It counted no violation until then, but has no final check. Each row is one second of the ramp.

| M records/s | M deliveries/s | p50 / p99, ms | Busy cores of the median broker; of which its process |
|---|---|---|---|
| 0.24 | 4.8 | 148 / 426 | 2.2; 1.1 |
| 0.97 | 19 | 187 / 477 | 2.5; 1.3 |
| 1.5 | 29 | 363 / 3,654 | |
| 2.2, with 3.0 offered | 39 | 4,080 / 28,312, and rising | 3.0; 1.7 |

**The target is missed.** The cluster no longer collapsed, and held about 2.2 M records/s. The network tunnel took 1.1 to 1.3 cores of each broker, and the host withheld over 2 cores from the worst one.

**The second set** was the 150 least disturbed of 165 machines, by a probe of 10 s. That helped little, since the host later withheld 0.9 cores from other brokers. Commit `171360dd` has the faster table copy and the [corrected leader weights](saturated-leaders.md).
A profiler ran on all brokers of the rack run until shortly before its cut.

| Run | p50 / p99 / maximum, ms | Range handoffs |
|---|---|---|
| Packet model, 300 and 2,000 clients | 30 / 92; 53 / 129 | |
| `fast-surge.json` with 2,000 clients | 128 / 647 / 2,458 | 31,136 |
| `peak-rack-repair.json`, before the cut | 49 / 253 / 922 | 49,765 in the whole run |
| The cut | 69 / 2,408 / 4,391 | |
| On two racks | 68 / 490 / 2,982 | |
| During the repair | 69 / 224 / 1,114 | |
| `peak.json`, with a power loss of 15 s on all brokers at 59 s | Maximum 66,585 | 11,246 |

No backlog grew any more. With 2,000 clients, the p99 was about 200 ms until two brokers gave up their keys at 67 s, and others followed. The power loss dropped all unsynced writes, and a read-back found all 150 M acknowledged records.

**The third set** asked whether the later corrections stop that cascade, and how 0.2.0 and Kafka do on the same machines.
Its brokers had pre-touched heaps of 3 GiB, except in the power loss, which used the default heap. The rows are in the order of the runs.

| Run | p50 / p99 / maximum, ms | Range handoffs | Weight changes |
|---|---|---|---|
| Kafka 4.4 without fsync, `fast-surge.json` with 2,000 clients | 6,128 / 35,389 / 41,681 | | |
| Packet model, 2,000 and 300 clients | 52 / 177; 29 / 131 | | |
| `d3357f26`, 2,000 clients | 119 / 461 / 5,472 | 11,010, and 459 recoveries | 74 |
| `d8dc21f8`, 2,000 clients | 105 / 387 / 1,917 | 9,464 | 40 |
| `d8dc21f8`, 300 clients | 48 / 109 / 553 | 1,962 | 9 |
| `d8dc21f8`, `peak.json` with a power loss of 15 s at 54 s | Maximum 55,837 | 49,386 | |

Kafka had 180 partitions, `linger.ms=300`, `batch.size=16384`, `fetch.min.bytes=65536` and `fetch.max.wait.ms=50`. Its clients saturated the generators, at 3.3 of 4 cores against Rangelog's 2.0. It did not drain, and 21,492 sends failed.
No other setting was tried, so that row shows the cost of its clients, and is no limit of its brokers.

The regression is gone, but **every latency target is missed**, and the gain over 0.2.0 is within what these machines vary. The packet model misses the p99 targets too. The median broker's machine is still busy for 1.37 cores, of which its
data thread takes 0.38. After the power loss, the first records arrived 14 s after the restart, and all 143 M were read back. The backlog then drained unevenly for 48 s. That is worse than the 34 s of 0.2.0 on other machines, and is not diagnosed.

Not run: a second run of any row, the rack cut on `d8dc21f8`, and `target-faults.json`.

**The last question** was whether the release's final commit cycle still keeps every acknowledged record when separate machines lose power. One machine cannot drop its page cache that way, and nine brokers are enough.
