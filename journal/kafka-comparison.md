# Comparing with Kafka, and limiting a broker's capacity

## One generator and one checker

Kafka's own performance tools check no answer and time a record from its send call, not from its
schedule. Kafka therefore sits behind the benchmark's driver interface. Three things did not map
directly:

- **Slices.** The checker needs each worker's keys as hash intervals, and Kafka's default partitioner
  takes a hash modulo the partition count. The driver picks the partition itself, as
  `hash * partitions / 2^64`, which makes each partition an interval.
- **Polling.** Workers share threads and must not block, but `KafkaConsumer` fetches only inside a
  blocking `poll`. Each consumer gets a fetch thread, so both systems have one thread handoff
  between the socket and the timed poll.
- **Producer IDs.** A Kafka producer has its own thread and connections, so the IDs of one client
  share one. `producers.json` would not be the same load on Kafka.

Every run is a new JVM: in a shared one, the later system would run on call sites compiled for the
earlier driver. Deliveries per CPU second count only the windows in which the CPU time was measured.
The report's total includes the drain, which would credit an overloaded system with unmeasured work.

## Tuning Kafka

The driver's defaults (48 partitions) come from earlier runs of Kafka alone, with 8 producers: p50 8 ms
and p99 18 ms on 8.5 cores at 500,000 records/s. The driver reproduced that, but it was far from
Kafka's best. Fewer partitions and fewer producers per partition make larger batches: they halved the
p99 without fsync, and cut it from the earlier 269 ms to 31 ms with fsync. The scenario files now hold
the rows in bold. Kafka thus runs with 3 to 12 partitions where Rangelog runs with 3,000 ranges.

Each row is **one** run of `bin/compare --runs 1 --time-scale 0.4 --page-cache-gib 0`, on a 32-core
AMD EPYC virtual machine with 3 brokers of 4 pinned cores and one shared disk. Free memory had been
touched once beforehand by reading a sparse file, for 12 or 28 s. Differences of a few milliseconds
in p99 are within the noise. Batches are 256 KiB unless stated; "affinity" is `partitionAffinity`.

`latency.json`, 500,000 records/s:

| Fsync | Partitions | Producers | `linger.ms` | Other | p50 / p99 ms | Broker cores |
|---|---|---|---|---|---|---|
| No | 48 | 8 | 1 | | 8.2 / 18.4 | 8.9 |
| No | 24 | 8 | 1 | Affinity | 3.4 / 11.3 | 7.9 |
| No | 12 | 8 | 1 | | 4.1 / 11.5 | 8.4 |
| **No** | **6** | **2** | **1** | | **2.4 / 8.6** | **6.5** |
| No | 3 | 3 | 1 | Affinity | 2.2 / 10.9 | 4.5 |
| No | 3 | 3 | 0 | Affinity | 2.1 / 10.5 | 4.1 |
| Yes | 6 | 2 | 2 | | 20.0 / 43.3 | 3.7 |
| **Yes** | **3** | **3** | **1** | **Affinity, 1 MB batches; noisy host** | **15.4 / 30.6** | **2.9** |

The choice is by p99. A comparison of CPU cost should use the row with 4.1 cores.

`throughput.json`, 6 producers with affinity:

| Fsync | Partitions | `linger.ms` | Batches | Records/s within a p99 of 50 ms |
|---|---|---|---|---|
| **No** | **12** | **1** | **256 KiB** | **1,500,000** |
| No | 6 | 2 | 1 MB | 1,407,000 |
| **Yes** | **6** | **2** | **1 MB** | **1,213,000** |

Without fsync, the scheduling delay (p99 36 and 89 ms) was most of the latency at the limit, and the
brokers averaged 7.0 and 4.4 of their 12 cores. The limit may be in the producers or the generator, so
1,500,000 is a lower bound for Kafka's brokers.

`fanout.json`, 50,000 records/s on 3 partitions:

| Fsync | Services | `linger.ms` | Deliveries/s | p50 / p99 ms | Broker cores | Generator cores |
|---|---|---|---|---|---|---|
| **No** | **300** | **10** | **15.0 M** | **28 / 69, noisy host** | **7.1** | **16.5** |
| **Yes** | **300** | **10** | **15.0 M** | **32 / 54** | **5.7** | **14.4** |
| No | 600 | 25 | 1.3 M; `NOT_DRAINED` after 5 s | 18,874 / 21,103 | 1.3 | 8.6 |

The earlier guess that Kafka holds only 100 services was wrong. At 600 the generator stalled (scheduling
delay p99 2.2 s) while the brokers were nearly idle, so that run does not show the brokers' limit. The
cause was not diagnosed.

Not tried: fetch sizes and waits, broker thread counts, more requests in flight, other consumer
counts, and between 300 and 600 services.

## A broker that one range can saturate

The autoscaling scenario needs a capacity that does not depend on the machine.

The first guess was a 10 ms fsync delay with `dataPlane.maxBufferedBytes` at 64 KiB, expected to admit
about 27,000 records/s. It limited nothing: one range took 40,000 records/s at a p99 of about 50 ms.
That setting only stops the next read of a connection, and one read can bring in much more.

`write-delay-per-mib` delays each write in proportion to its size instead. The log's writes are
serial, so 125 ms caps a broker at 8 MiB/s. Stream files are written on other threads and do not
share that budget, as they would on a real volume.

## A repeat on a noisy host

At commit `e2cdc25`, both systems were much slower than on the earlier day; [Performance](runs/one-machine.md)
has every run. The median p99 of `latency.json` rose from 6.8 to 18.2 ms for Rangelog, and from 6.8 to 15.6 ms for
the unchanged Kafka. Two conditions differed. The steal time was 6 to 37 s per run. And free memory was filled with
page cache before each run, because first writes to free pages ran at only 450 MB/s. The two were not separated,
and the older Rangelog did not run as a control, so the runs neither show nor exclude a regression.

## The same comparison on a noisy and on a quiet machine

At `e2cdc25`, the first set of runs had 6 to 37 s of host wait each, and a page cache that had been filled
before each run. It looked like a regression, so the second set added the older commit as a control.

| | Noisy: `e2cdc25` | Noisy: Kafka | Quiet: `e2cdc25` | Quiet: `4ba2e0a` | Quiet: Kafka |
|---|---|---|---|---|---|
| Latency: p99, ms | 18.2, 16.8, 18.6 | 15.6, 20.1, 14.6 | 5.0, 4.7, 5.0 | 6.4, 6.7, 6.7 | 8.3, 7.9, 8.1 |
| Latency: cores | 3.70, 3.43, 3.71 | 5.73, 6.13, 6.45 | 3.30, 3.31, 3.35 | 3.21, 3.24, 3.26 | 6.44, 6.41, 6.45 |
| Throughput, M records/s | 1.01, 1.26, 0.56 | 1.09, 1.15, 0.97 | 1.66, 1.73, 1.54 | 1.60, 1.35, 2.11 | 1.53, 1.39, 1.34 |
| Fan-out: p99, ms | 24.1, 29.1, 26.2 | 19 to 22 s | 15.6, 13.5, 13.4 | Not run | 43.5; 8 s twice |
| Fan-out: M deliveries/s per core | 4.8, 4.5, 4.7 | 1.9, 1.8, 1.7 | 4.7, 5.2, 5.1 | Not run | 1.8, 2.3, 2.0 |

The p99 is 25% lower than before, for 2% more CPU. Throughput is unchanged within its spread. Fan-out per core
is 9% below the 5.6 M that `4ba2e0a` reached on another machine; without a control, that may be a regression.
