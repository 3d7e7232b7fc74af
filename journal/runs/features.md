# Measurements of single features

Each section names its own conditions.

## Consumer groups

`bin/measure-groups` runs 600 services of 8 workers, alternately as plain consumers of key slices and
as groups whose workers commit every second. The topic has 48 ranges and 200 records/s of 216 bytes
with uneven keys. Three brokers have 2 cores each and an fsync delay of 2 ms; the clients have 6
cores. Each cell has three runs of 20 s on a shared 32-core machine. Its load average was 40 to 75 for the
plain consumers, and 16 to 25 for the groups, which ran later, so the latencies of the columns are not comparable.
The runs were recorded at commit `168847c1`, before release 0.1.0.

| | Plain consumers | Groups |
|---|---|---|
| Deliveries | 120,000/s | 120,000/s |
| Publish-to-deliver p50 | 18, 17, 16 ms | 16, 16, 24 ms |
| Publish-to-deliver p99 | 202, 94, 108 ms | 54, 51, 72 ms |
| CPU of all brokers | 2.8, 2.9, 2.9 cores | 3.9, 3.8, 4.1 cores |
| Commits | | 4,800/s |
| Commit p50 | | 19, 19, 24 ms |
| Commit p99 | | 43, 39, 52 ms |
| From `kill -9` of a worker until another has its records | | 2.3, 2.2, 2.9 s; 3.6 s in the worst earlier run |
| `listGroups` of the 600 groups | | 193, 195, 128 ms |

No record was missing, repeated or out of order, and no commit failed. By the timeouts, the keys of
a dead worker wait about 4.4 s at most, unless the shard also changes its leader.

These figures are from three runs on three brokers of one core each, with records of 216 bytes. Such brokers are too small for both scenarios.

| Scenario | Result |
|---|---|
| `group-restarts.json`: 1,600 workers, 50 restarts/s and 1 M deliveries/s | Newly started brokers deliver 0.35 to 0.54 M/s for 30 s, and then 0.7 to 1.9 M/s. In two runs, a plain consumer also fell 40 s behind. |
| `group-many-workers.json`: 19,200 workers that commit every second | Between 322 and 1,088 sessions expire in 40 s, and the groups fall over 30 s behind. In one run without the limit on cores, none expired, and the p99 was 1 s. |

## HTTP

These figures are from three brokers with default settings, on a shared 32-core AMD EPYC machine with a load average of 20 or more. The scripts are in `clients/python/benchmarks`.

In `measure_records.py`, one Python process reads 2 million JSON events of 244 B from 48 ranges on disk, three times, without TLS. CPU times cover all brokers' threads, without their idle use and the JIT compiler.
The first run of each row has colder code.

| Encoding, `maxBytes` | Thousand records/s | Broker µs per record |
|---|---|---|
| MessagePack, 2 MiB, as the clients use | 335, 356, 342 | 2.5, 1.8, 1.4 |
| The same, and Python parses each event | 154, 161, 151 | 2.0, 1.8, 1.5 |
| MessagePack with gzip, 2 MiB | 211, 203, 178 | 3.4, 3.0, 3.1 |
| JSON, 256 KiB, parsed | 73, 71, 70 | 6.5, 5.1, 5.3 |
| JSON, 2 MiB, parsed | 143, 115, 125 | 2.8, 2.8, 2.6 |
| JSON with `valueJson`, 2 MiB, parsed | 87, 83, 87 | 5.1, 4.9, 4.5 |

The same process sent 99,000 records/s. With your own client, send at least 100 records per request; `bin/rangelog bench http URL` measures other sizes.

In `measure_capacity.py`, 600 tokens had 2,400 workers with heartbeats, over TLS, and the topic got one record per second. In one run, no request was refused, and the p99 from send to delivery was 141 ms.
Each broker used 1.25 cores and 1 GB of memory.

At 30,000 ranges, one refresh of the console took 0.2 to 0.8 s and 53 kB, at commit `43f8947e`.

## The archive

These are from one broker and SeaweedFS on a busy 32-core machine, with 40 M parcel scans in JSON.
`ArchiveBenchmark` measures the format alone.

| | |
|---|---|
| Size | 2.35 GB, from 10.08 GB in one local copy |
| One parcel's events | 0.3 to 0.7 s for a running client, with 60 requests and 0.4 MB |
| Replay | 460,000 to 600,000 records/s per broker core |

On three brokers at 100,000 records/s, the live p99 is 5 ms without an archive, 7 to 8 ms with one, and 8 to 13 ms during a replay from it.

A read of one key takes two requests per stream, in series, so give it a start time if the history is long.

## What TLS costs

These runs were recorded at commit `c66f4976`, before release 0.1.0, on a 32-core AMD EPYC virtual machine. They have 3 brokers of 4 cores, 3,000 ranges, 50,000 records/s of 216 B,
600 services that each read everything (30 M deliveries/s, 6.5 GB/s), no added fsync delay, and
BoringSSL on both sides. The rows alternated, three runs each.

```sh
bin/rangelog bench run scenarios/fanout.json --time-scale 0.5 --set drainTimeout=6s --set cluster.secure=true
```

| | Deliveries/s | p99 | Broker CPU for the 20 s after warm-up, with the drain |
|---|---|---|---|
| Plaintext | 30.0 M in each run | 27, 15 and 13 ms | 133, 127 and 122 s |
| TLS and tokens | 21.4, 28.0 and 15.1 M | 18, 7 and 23 s | 200, 208 and 213 s |

**With TLS, these brokers do not sustain this load.** A delivery takes about 1.6 times the broker
CPU, because a broker encodes records once for all consumers, but encrypts them for each. Some consumers fell behind in
every run. In two they had not caught up 6 s after the end, which fails a run with `NOT_DRAINED`. The host was noisy, most
of all in those two. With `--set drainTimeout=170s`, a run at `3461cc46` on a busy machine fell 59 s behind, caught up 55 s after the
end, and passed with all 813 M deliveries checked. The
highest load that TLS sustains is not measured.

## Heap per stream

| Item | Live heap |
|---|---|
| A copy of a closed stream | 240 bytes |
| A closed stream in the metadata of a shard of which the broker is a member | 490 bytes |
| One of 3 brokers with 2,000 active topics and 337,000 closed streams, which is a week of them | 400 MB |

The figures of this section were recorded at or before commit `7b4477f8`. Those of the heap are from `jcmd PID GC.class_histogram`, in a cluster that was started with
`--set coordinator.maintenance.rollAgeNanos=3s` and received one record per topic every 2 s.

After a kill of all three of those brokers, `cluster up` took 12.5, 11.2 and 10.4 s on one machine with 32 cores and tmpfs. It took 16 to 21 s
where the three shared a virtual machine with 8 cores.

## The command line

The runs below precede release 0.1.0. They are from a shared, busy
32-core AMD EPYC machine without an added fsync delay, and include the JVM's start-up.

| Run | Recorded at | Result |
|---|---|---|
| `produce` and `consume` of 5 M lines of 238 bytes, on 3 local brokers | `99bbf92a` | At most 743 MiB resident per broker |
| `consume --key K --until-end` for 20 of 8 M records, on 6 brokers after 952 splits and 500 handoffs | `7db8e6c3` | 2.2, 2.5 and 2.9 s, of which 1.3 to 1.7 s is start-up. Reading everything takes 5.6 to 6.3 s. |
| `cluster up --brokers 90` | `24c53990` | 20 s; at most 205 MiB resident per broker after 100,000 records |

## Overload

Three brokers run on one otherwise idle 32-core AMD EPYC virtual machine. Four clients send to the busy topic for 30 s, and
are blocked by backpressure nearly all the time. A fifth sends 200 records/s to a quiet topic. Each topic starts with 48
ranges and has one consuming service. The two scenarios ran side by side on separate cores, three times each, at commit `c0ed748a`.

```sh
bin/rangelog bench run scenarios/overload-cpu.json --set 'load.rate[2].recordsPerSecond=16000000'
TMPDIR=/dev/shm bin/rangelog bench run scenarios/overload-disk.json --set 'load.rate[2].recordsPerSecond=360000'
```

| Limit | Offered records/s | Acknowledged records/s | Quiet topic's p99, ms | Elections; recoveries |
|---|---|---|---|---|
| Logs of 8 MiB/s, which is 35,700 records/s of 216 B | 108,000 | 33,900 in each run | 61, 58, 59 | 0; 0 |
| The same | 360,000 | 34,200 to 34,300 | 54, 52, 52 | 0; 0 |
| One core per broker, records of 64 B | 5 M | 2.17, 2.41, 2.33 M | **120**, 70, 68 | 0; 0 |
| The same | 16 M | 2.30, 2.16, 2.14 M | 65, 68, 74 | 0; 0 |

- While a follower catches up on a saturated disk, a cluster whose load is spread over three leaders takes half as many records. A follower
  whose disk is less than half as fast as the others may still not catch up. Its streams are then `under-replicated` until the load falls.
- If bandwidth between brokers is the limit, a quiet topic also waits about a second for each commit, and longer below 2 MiB/s.
- The 8 MiB/s above are a delay in each write. On a device that the kernel throttles, background writes and the throttle's
  own pauses come on top. In one run on an 8-core machine, recorded at `455d0e49`, the quiet topic's p99 was then 650 ms, and 200 ms after the first 10 s.
- With 300 clients on brokers of one core, socket calls lengthen each pass. On that machine, the quiet topic's p99 was 0.6 to 0.7 s.
