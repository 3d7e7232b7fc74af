# Runs on one machine

These figures are from one machine. [Scale](ninety-brokers.md) has those of 90 brokers, and [Benchmarking](../../docs/testing/benchmarking.md) defines
the scenarios. Every run had 0 violations and 0 failed sends, and cells list every run. A section that names no commit
was measured at `e2cdc25`, which has the broker and client code of release 0.1.0 (`02c387f`). Only the [first section](#release-020) includes fixes of release 0.2.0.

| Condition | Value |
|---|---|
| Hardware | 32-core AMD EPYC virtual machines with 126 GiB and JDK 25. All brokers and the generator share one machine and its ext4 disk. |
| Brokers | Default settings, 3 replicas, fsync on, no added fsync delay. Unless stated, 3 brokers of 4 pinned cores. |
| Records | 216 B, with incompressible values and Zipf keys |
| Latency | From the scheduled send time to the poll that returned the record, after the warm-up |
| Host wait | The total time that the virtual CPUs waited for the host during the run. Above about 20 s, the host was noisy. No run is dropped. |
| Paired runs | Two runs at the same time, on 16 cores each. They share the disk, so their p99 is higher than that of a run alone. |

## Release 0.2.0

Each row has three runs of `bin/rangelog bench run scenarios/FILE` on a fresh, otherwise idle machine. They alternated with runs of
`ab1abc30`, the baseline, which has none of this release's fixes. Both commits below precede the release's last fixes.

| File | Commit | p50, ms | p99, ms | Baseline p99, ms | Maximum, ms | Median broker CPU time against the baseline |
|---|---|---|---|---|---|---|
| `surge.json` | `dabc360e` | 6.3, 6.4, 6.6 | 12.0, 13.1, 20.7 | 11.3, 12.9, 13.2 | 134, 153, 332 | +5.1% |
| `producers.json`, including its kill | `dabc360e` | 5.0, 4.6, 4.4 | 32.1, 17.9, 16.2 | 16.1, 17.7, 24.1 | 264, 266, 270 | +3.2% |
| `latency.json` | `dabc360e` | 2.7, 2.7, 3.2 | 92.2, 9.9, 528.4 | 13.6, 13.8, 8.6 | 261, 195, 881 | +3.2%, inconclusive |
| `latency.json`, on another machine with the baseline second | `dabc360e` | 2.6, 2.5, 2.6 | 505.9, 109.1, 38.9 | 197.6, 116.2, 50.4 | 889, 342, 101 | +0.1%, inconclusive |
| `figure-kill.json` | `b7cdff43` | 2.8, 2.6, 2.7 | 8.3, 7.6, 8.1 | 7.1, 7.4, 7.0 | 123, 113, 120 | +4.0%, inconclusive |

A difference is inconclusive if the ranges of [the two commits' runs](../correctness-costs.md) overlap. That applies to
every latency in the table except the p99 of `figure-kill.json`, and the p50 of `latency.json` on the first machine only.
The p99 of `latency.json` varies more than tenfold on both commits. Its two highest values are at `dabc360e`, so a regression is not excluded.

The following figures were higher in every run than in any run of the baseline. Three runs do not establish the size of a difference.

| File | Figure | Baseline median | Median at `dabc360e` |
|---|---|---|---|
| `surge.json` | p99 within 0.5 s of a seal of the record's range | 13.8 ms | 17.3 ms |
| `surge.json` | Peak resident memory of a broker | 676 MB | 716 MB |
| `producers.json` | p99 in the 5 s after the failover | 36.4 ms | 48.6 ms |

## Targets

| Scenario | Target | Result | Status |
|---|---|---|---|
| 30,000 ranges against 48 | CPU and p99 within 15% | 1% and 8% | Met |
| 300 topics against one | CPU and p99 within 1.5x | 2.2x and 3.3x | **Missed** |
| 500,000 producer IDs | p99 ≤ 20 ms outside the failover | 20.5 ms, in one run | **Missed** |
| 500,000 producer IDs | A kill costs at most 500 ms | 260 ms, in one run | Met |
| Highest rate with 1 core per broker | ≥ 2x Kafka's | At most 0.5x, in one run | **Missed** |
| Latency | p99 and CPU ≤ 0.5 of Kafka's best | No better than the 0.62 and 0.8 of release 0.1.0 | **Missed** |
| Fan-out | ≥ 7 M deliveries/s per core | 4.7 M | **Missed** |
| Replay | ≥ 60% of the disk's read rate; live p99 within 1.5x | 31 to 35%; 1.7x | **Missed** |
| Replay after 148,000 handoffs | Within 2x of a replay without | 1.1x for the command; 3.5x in a warm client | Met for the command only |
| Slow disks | Acknowledgement p99 ≤ 2x the delay + 5 ms | 7.8, 18.4 and 85.0 ms | Met |

## Surge

The rate rises from 15,000 to 150,000 records/s in 120 s. There are 6 brokers of 2 pinned cores, and
3 more join at 105 s. Of 600 services, 20 read everything and 580 a 1/20 slice each: a fan-out of 49.
The topic grows from 512 to about 5,300 ranges.

```sh
bin/rangelog bench run scenarios/surge.json --report surge-report.json
bin/rangelog bench plot surge-report.json > surge.svg
```

| Figure | Target | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| p50, ms | | 6.4 | 6.5 | 8.2 |
| p99, ms | ≤ 15 | 14.1 | 13.6 | **17.2** |
| Boundary p99, ms | ≤ 30 | 16.6 | 14.4 | 22.5 |
| Maximum, ms | ≤ 100 | **311** | **209** | **174** |
| Maximum while ranges are handed off (113 to 119 s), ms | | 76 | 93 | 174 |
| Splits in 120 s | ≥ 3,000 | 4,463 | 4,445 | 4,466 |
| Ranges handed off | ≥ 1,000 | 1,222 | 1,223 | 1,224 |
| Broker cores, mean | | 5.7 | 5.5 | 6.0 |
| Largest cursor, bytes | | 153 | 137 | 135 |
| Host wait, s | | 5 | 12 | 554 |

The runs are of commit `a7d06c5`, and bold figures miss their target. In runs 1 and 2, the maximum came after the last
handoff, and no acknowledgement took over 73 ms. The cause of those delivery delays is not known. The host was very noisy in run 3.
The [roofline](../surge-latency.md) is a p50 of 5.5 ms and a p99 near 10 ms, most of it
the batching that 1,000 consumer sessions need.

The plot shows a run at `e2cdc25`, with rounded values. Its rate and range count are sampled every 5 s.

![Delivery latency, rate and range count during the surge](surge.svg)

## Ranges and slow disks

The load is 150,000 records/s to one service, with `--time-scale 0.5` and a host wait under 5 s.
[Benchmarking](../../scenarios/README.md#variants) has each variant's command.

| `range-count.json` | Broker cores | p99, ms | Against 48 ranges: CPU, p99 |
|---|---|---|---|
| 48 ranges | 2.34, 2.36, 2.31 | 4.0, 4.2, 4.1 | |
| 3,000 ranges | 2.38, 2.32 | 4.2, 4.0 | 1.01, 1.00 |
| 30,000 ranges | 2.33, 2.41 | 4.4, 4.4 | 1.01, 1.08 |

| `slow-disk.json`: fsync delay, ms | Acknowledgement p50 / p99, ms | Roofline p99, ms | Target p99, ms |
|---|---|---|---|
| 2 | 4.6 / 7.8 | 6.6 | ≤ 9 |
| 10 | 15.0 / 18.4 | 18.6 | ≤ 25 |
| 50 (host wait 9 s) | 70.1 / 85.0 | 78.6 | ≤ 105 |

## Many topics

`range-count.json` sends 150,000 records/s to one topic or to 300, with `--time-scale 0.35`. The first two rows are paired with
each other. Release 0.1.0 is paired with another run of 300 topics, so only its CPU time is comparable.

| Commit | Topics | Broker cores | p50, ms | p99, ms |
|---|---|---|---|---|
| `33a35803` | 1 | 2.73, 2.61, 2.50 | 2.9, 3.0, 2.8 | 7.3, 7.1, 8.3 |
| `33a35803` | 300 | 5.77, 5.89, 5.62 | 5.3, 4.7, 5.0 | 23.8, 23.0, 30.8 |
| `02c387f` | 300 | 5.93, 5.79, 5.63 | 13.2, 6.0, 12.9 | 36.1, 13.3, 44.3 |

A block belongs to one topic, so with 300 topics it holds about 1.3 records, and its fixed cost dominates.

## 500,000 producer IDs

`bin/rangelog bench run scenarios/producers.json` sends 50,000 records/s from 1,000 clients, with three handoffs, a broker
kill and its restart. Socket writes take about 60% of the data threads' time, since each acknowledgement is a packet.

| Commit | p50, ms | p99 outside the kill and the restart, ms | Longest delay at the kill, ms | After the restart, ms |
|---|---|---|---|---|
| `33a35803`, one run | 4.9 | 20.5 | 260 | 97 |

## Autoscaling

`scenarios/autoscale.json` takes a topic of one range from 4,500 to 45,000 records/s and back, on 9
brokers of 2 pinned cores whose logs take 8 MiB/s each. Each row is one run of a build shortly before
`e2cdc25`, while the machine's other cores were overloaded.

| Autoscaling | Options | Records/s at the peak | p99 |
|---|---|---|---|
| Off | `--set duration=90s --set 'topics[0].autoscale=false'` | About 30,000 | 14.5 s |
| On | `--time-scale 0.7 --set duration=160s` | 45,000 | 10.4 ms; maximum 82 ms |

With autoscaling, the topic had 65 ranges on 9 streams at the peak, and 12 on 2 streams 55 s after the fall began.

## Failover

The load is 50,000 records/s to one live service, and a second service reads everything back at the
end. The topic starts with 300 ranges, and 10 splits and 10 merges are forced per second. In each
run, the [fault hits each broker in turn](../../scenarios/README.md#failover-figures).

```sh
bin/rangelog bench run scenarios/figure-kill.json --set cluster.coresPerBroker=4
```

| File in `scenarios/` | Figure | Target | Result |
|---|---|---|---|
| `figure-graceful-restart.json` | Maximum latency, ms | ≤ 100 | 43, 22, 25 |
| `figure-kill.json` | Maximum latency, ms | ≤ 500 | 108, 101, 112 |
| `figure-pause.json` | Maximum latency, ms | ≤ 1,500 | 909, 1,073 |
| `figure-partition.json` | Maximum latency, ms | ≤ 1,500 | 918, 934 |
| `figure-slow-disk.json` | p99 with 200 ms fsyncs on one broker, over the undisturbed p99 | ≤ 1.5 | 1.06, 1.09 |

These are paired runs of `79207444`, with a host wait of at most 2.3 s.

## Beside Kafka 4.4

Kafka runs with its [tuned settings](../kafka-comparison.md), which use 3 to 12 partitions.
Rangelog starts with 3,000 ranges, and splits and merges them during the run. The systems ran in turn,
shortened so that no run contains a [stream roll](../stream-rolls.md).
[Rooflines](../roofline.md) derives the hardware limits.

Free memory had been touched once, and the commands had `--page-cache-gib 0`. An asterisk marks a host wait
above 15 s. The rows of Kafka with fsync and of `baseline`, which is commit 9d6dcd7, are from a separate set of runs on another
such machine.

### Latency at 500,000 records/s

`bin/compare scenarios/latency.json --time-scale 0.5` has one service, and measures 20 s.

| System | p50, ms | p99, ms | Maximum, ms | Broker cores |
|---|---|---|---|---|
| Rangelog | 2.1, 2.0, 2.1 | 5.0, 4.7, 5.0 | 18, 20, 15 | 3.30, 3.31, 3.35 |
| Kafka without fsync | 2.5, 2.2, 2.3 | 8.3, 7.9, 8.1 | 28, 24, 23 | 6.44, 6.41, 6.45 |
| Kafka with fsync | 15.0, 15.8 | 31.1, 30.3 | 68, 60 | 2.66, 2.70 |
| `baseline` | 1.7, 1.7 | 5.3, 6.4 | 56, 56 | 3.45, 3.47 |

The limit is a p99 of about 2.2 ms. The distance is mostly [threads that wait for a core](../latency.md).
In other sets of runs, Kafka's p99 was 6.1 to 7.0 ms; on a noisy host, both systems had 15 to 20 ms.

Kafka's cheapest tuning takes 4.1 cores.

Commit `33a35803` was measured in paired runs, with `--time-scale 0.35`. Two such runs together exceed the disk's sustained
rate, so these rows compare only with each other. The later code is 0.4 ms slower at the median, and its p99 is higher in each pair.

| Commit | p50, ms | p99, ms | Broker cores |
|---|---|---|---|
| `02c387f` | 3.4, 3.6, 3.4 | 11.3, 442, 16.5 | 3.42, 2.89, 3.12 |
| `33a35803` | 3.9, 3.6, 3.8 | 14.4, 1,909, 19.8 | 3.41, 2.75, 3.21 |

### Fan-out

In `bin/compare scenarios/fanout.json --time-scale 0.4`, every service reads all of 50,000 records/s. Kafka has
300 services instead of 600, because its consumers need most of the generator's cores. Bold runs fell seconds
behind, so their cost per delivery is not comparable. The first two rows are from a separate set of runs.
Reno and BBR are TCP congestion controls, which `net.ipv4.tcp_congestion_control` selects.

| System | M deliveries/s | p99, ms | Broker cores | M deliveries/s per core |
|---|---|---|---|---|
| `7b4477f8` | 30.0, 30.0, 30.0 | 23.0, 22.5, 21.2 | 6.61, 6.44, 6.18 | 4.5, 4.7, 4.9 |
| The same, with Reno instead of BBR | 30.0, 30.0, 30.0 | 19.8, 20.5, 20.9 | 5.23, 5.24, 5.18 | 5.7, 5.7, 5.8 |
| `e2cdc25` | 30.0*, 30.0, 30.0 | 15.6*, 13.5, 13.4 | 6.34*, 5.80, 5.84 | 4.7*, 5.2, 5.1 |
| Kafka without fsync | 15.0, **10.0**\*, **9.8**\* | 43.5, **8,159**\*, **8,847**\* | 8.18, 5.99, 6.52 | 1.8, **2.3**\*, **2.0**\* |
| Kafka with fsync | 15.0, **9.1** | 62.5, **10,945** | 5.77, 2.40 | 2.6, **3.8** |
| `baseline` | **19.6**, **23.6** | **15,467**, **13,304** | 5.63, 6.72 | **3.5**, **3.5** |

Bare loopback writes and the measured cost of ingest allow about 8.3 M deliveries/s per core. On a noisy host,
Rangelog's p99 was 24 to 29 ms.

### Throughput

`bin/compare scenarios/throughput.json --time-scale 0.4` finds the highest rate with a p99 within 50 ms, to one service.

| System | M records/s |
|---|---|
| Rangelog | 1.66, 1.73, 1.54 |
| Kafka without fsync | 1.53, 1.39, 1.34. These may be lower bounds, because its generator runs late. |
| Kafka with fsync | 1.02, 0.85 |
| `baseline` | 1.21, 1.27 |

**These are burst rates.** The machine's disk takes 2.1 GB/s for about 13 GB, and then 570 MB/s. With three
replicas on this one disk, 570 MB/s are 0.8 M records/s. Kafka without fsync writes to the page cache.
On a noisy host, Rangelog reached 0.56 to 1.26 M and Kafka 0.97 to 1.15 M.

`throughput-one-core.json` gives each broker one core, and uses 48 B records. With `--time-scale 0.4`, `47f06cc3` reached 0.93 M records/s in each of
three runs, which all ended in a stall of about 150 ms. Kafka without fsync reached 1.77 M in one run on another day, with `--time-scale 0.8`.

### CPU time per record

The files in `scenarios/cpu/` hold a fixed rate on three brokers of one core. These runs were shortened to 6 s after a warm-up of 21 s, and several shared one machine and disk.
Kafka had no fsync, and `linger.ms=5`, which equals Rangelog's longest [commit cycle](../../docs/design/architecture.md#the-commit-cycle). Its JIT compiler still took 29 to 46% of
its CPU time, so a longer warm-up would favor it. [The journal](../commit-cycle.md) has the conditions.

| Load | System | ns per record, over all brokers | p50, ms | p99, ms |
|---|---|---|---|---|
| 48 B at 600,000/s | `47f06cc3` | 3,004, 2,807, 2,762 | 8.4, 7.6, 7.6 | 231, 18, 19 |
| | 0.2.0 | 4,689, 4,731, 4,622 | 3.2, 3.6, 3.8 | 40, 22, 28 |
| | Kafka | 4,657, 4,945, 4,979 | 6.4, 8.4, 8.8 | 31, 46, 41 |
| 48 B at 1.5 M/s | `47f06cc3`, which held the rate in only one run | 1,647 | 16 | 140 |
| | 0.2.0, with less other load on the disk | 1,936, 1,899, 1,888 | 6.1, 3.8, 3.5 | 103, 46, 37 |
| | Kafka | 1,839, 1,950, 1,920 | 1,393, 14, 16 | 1,974, 108, 88 |
| 100,000 named producers at 150,000/s | `47f06cc3` | 13,501, 9,934, 9,346 | 10.1, 7.2, 7.0 | 100, 28, 27 |
| 300 topics at 50,000/s | `47f06cc3` | 41,139, 33,319, 43,273 | 8.7, 7.4, 8.6 | 46, 32, 61 |
| | 0.2.0 | 52,185, 52,579, 54,139 | 5.1, 5.0, 6.5 | 73, 56, 69 |

## Fan-out and lag

These rows are of `888fcf05`, with BBR, and the filters of an earlier commit. `fanout.json` had a time scale of 0.4. The lag scenarios have 3 brokers of one core, 200 services and 36,000 records/s.
[The journal](../chunk-cache.md) has worse runs on a shared machine.

| File | Result | Target |
|---|---|---|
| `fanout.json` | 4.6, 4.8 and 4.6 M deliveries/s per core, with a p99 of 24, 22 and 25 ms | 7 M |
| `catch-up.json` | 13, 11 and 13 s. The live p99 reached 1.6, 1.0 and 1.5 s. | 10 s; 100 ms |
| `catch-up-minute.json` | 28 s, in one run. The live p99 reached 77 ms. | 30 s; 100 ms |
| `fan-out-burst.json` | 9, 6 and 5 s | 15 s |
| `filters.json` | 2.0% of the unfiltered bytes and 71% of the CPU time, in one run | 3%; 100% |

## Replay

In `bin/rangelog bench run scenarios/replay.json --time-scale 0.4`, three services read a third each of 1.65 GB
from disk, beside 50,000 records/s. A slice needs every block of each stream that it overlaps, so the brokers read
3.04 GB. Four direct readers with 256 KiB requests get 2,782 to 3,102 MB/s.

| Figure at `2b9f60bc` | Three runs |
|---|---|
| Keys and values delivered, MB/s | 1,036, 904, 1,010 |
| Live p99 before the replay, ms | 4.0, 4.4, 4.0 |
| Live p99 during the replay, ms | 6.9, 7.3, 7.0 |

In a second test, at `85f4234b` on an 8-core machine, a topic of 64 ranges on 3 brokers got 240,000 records. All brokers were
restarted before the replay. Only handoffs between streams that one broker holds are followed without a redirect.

| Replay, s | After 148,000 handoffs | Without handoffs |
|---|---|---|
| `consume --from earliest --until-end` | 2.49, 2.74, 2.48 | 2.14, 2.26, 2.55 |
| In a warm client JVM | 0.64, 0.84, 1.29 | 0.50, 0.24, 0.24 |

## Clients

One run of `bin/measure-clients 5000000 1`, which times three passes of the consumer thread. The host wait was 10 s.

| Figure | Target | Result |
|---|---|---|
| `produce`, lines/s | 500,000 | 509,000 |
| `consume`, lines/s | 500,000 | 1,165,000 |
| Records per CPU second of the polling thread | 10 M | **8.6 M**, 12.0 M, 13.2 M |
| The same by the wall clock, fetching from the brokers included | | 2.6 M, 3.2 M, 3.2 M |

## Not measured

No run beside Kafka is long enough to contain a stream roll. Also missing are throughput on a disk per broker, and Kafka in the failover scenarios.

## Baseline

`bin/rangelog demo` first passed at the commit "Add the rangelog command". The baseline, commit
9d6dcd7, follows it by a few fixes to the load generator and one to catch-up reads, and has no
tuning. Later versions are measured against it.

One run each, on a 32-core AMD EPYC virtual machine with ext4 and JDK 25: three unpinned brokers and
the generator, 216 B records, no injected fsync delay.

| | `steady.json` | `rise-and-fall.json` |
|---|---|---|
| Violations | 0 | 0, in 310 M checked deliveries |
| Load | 99,975 records/s, one service | A 10x rise and fall; 600 consumers, 1,435 resumes from saved cursors |
| Deliver p50 / p99 / maximum | 1.4 / 4.2 / 35 ms | 3.5 / 13.5 / 70 ms |
| Boundary p99 | 4.9 ms | 10.4 ms |
| Automatic splits within 120 s, merges | 1,109, 0 | 3,904, 3,563 |
| Ranges at the peak, at the end | 1,110, 1,110 | 4,160, 597 |
| Broker cores, peak resident size of one broker | 3.0, 380 MiB | 8.5, 507 MiB |

At the baseline, `fanout.json` fell behind at 23 M deliveries/s, a shortened `surge.json` had a p99 of
68 ms with false recoveries, and throughput ended near 930,000 records/s.

## The distance from the roofline before release 0.3.0

| Path | Distance | Cause, and what has not been tried |
|---|---|---|
| The p99 on 90 brokers | 2.3 to 2.6 times the packet model's | [Bursts against a CPU quota](../cpu-quota.md); producer checkpoints are not spread evenly. |
| Many topics | 2.2 times the CPU of one topic | The [cost per block](../cost-per-block.md); replication per replica set is not built. |
| Records per core | Half of Kafka's with one core per broker | See the same entry. |
| Fan-out | 4.7 of 8.3 M deliveries/s per core | [Socket writes](../fan-out.md) |
| Replay | A third of the disk's rate | [Slices read whole blocks](../replay.md). |
