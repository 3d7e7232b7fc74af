# The last runs of release 0.3.0 on one machine

Each set ran on an otherwise idle 32-core AMD EPYC virtual machine, with the versions alternating and a fixed generator heap of 12 GiB. No report had a violation.
Rows with the same letter ran at the same time, on 16 cores each and one disk. CPU time includes the JIT compilers.

## Brokers of one core

0.3.0 is `80fba57a`, and 0.2.0 is `40ce475c` with the newer scenario files. The loads of `scenarios/cpu` had `--set warmUp=32s --set duration=42s`.

| Load | ns per record | p50 / p99, ms | Target |
|---|---|---|---|
| `small-records` (a) | 2,014, 2,018, 1,940 | 6.5 / 14.7, 6.6 / 13.3, 6.4 / 13.8 | 0.6 of Kafka: missed, with 0.63 |
| 0.2.0 (b) | 4,682, 4,672, 4,682 | 3.0 / 8.1, 3.0 / 8.1, 3.0 / 9.3 | |
| Kafka (c) | 3,917, 3,210, 2,911 | 7.0 / 42.8, 5.5 / 40.4, 5.0 / 24.7 | |
| `many-topics` (a) | 31,295, 36,629, 37,407 | 7.4 / 25.5, 8.0 / 34.3, 8.4 / 42.5 | 0.5 of 0.2.0: missed, with 0.72 |
| 0.2.0 (b) | 53,314, 51,055, 50,420 | 7.1 / 43.8, 4.8 / 43.3, 4.9 / 35.3 | |
| `named-producers` (d) | 7,640, 8,261, 7,733 | 6.7 / 17.4, 7.1 / 16.9, 6.8 / 23.3 | 4,700: missed |
| `high-rate`, in the second set | 960 | 6.9 / 14.7 | 700: missed |

`throughput-one-core.json` kept its slope, after a warm-up of 20 s instead of 40 s. Its target of twice Kafka's rate is missed.

| Ramp | M records/s within a p99 of 50 ms | p99 of the last window, ms | Mean broker cores |
|---|---|---|---|
| 0.3.0, `--set cluster.jvmOptions=null` | 1.21, 1.22, 0.79 | 101, 58, 54 | 1.6 |
| 0.2.0, the same | 1.63, 1.77, 1.49 | 68, 86, 70 | 2.8 |
| 0.3.0, fixed heap of 4 GiB | 2.19, 0.93, 0.93 | 672, 270, 139 | 1.5 to 1.7 |
| Kafka | An undiagnosed exception in the cleanup, 1.35, 1.49 | 365, 516, mostly scheduling delay | 2.1, 2.5 |

**This is a regression.** The [single run that blamed the default heap](../commit-cycle.md#what-limits-a-broker-of-one-core) did not repeat: with the fixed heap, two ramps stalled near 1.15 M records/s.
The default therefore stays. The brokers had CPU time left on average, and the stall was not profiled. Its repeatable rate suggests a threshold, such as the change to writing through.

| `catch-up.json --set duration=45s` | 0.3.0 (d) | Kafka (c), with 3 partitions and `linger.ms=10` |
|---|---|---|
| Catch-up, s | 9, 12, 8 | None; the final lag is 16.6, 14.4 and 12.6 s |
| Live p99, ms | 42, 54, 42; 76, 95, 76 in the worst second | 4,522, 4,456, 2,261; the scheduling delay's p99 is 578 to 807 |
| ns of all broker CPU time per delivery | 226, 248, 186 from 26 to 29 s; 199, 215, 194 in the last 5 s | 267, 261, 263 over the run |

## Surge, faults and fan-out

0.3.0 is `44e8bfaa`. Each version ran the current `surge.json --time-scale 0.5` with its own generator. The host delayed the two older versions more: 16 to 74 s of CPU wait per round, against 2 to 13 s.

| | `9d6dcd7` | 0.2.0 (`d3357f26`) | 0.3.0 |
|---|---|---|---|
| p50, ms | 4.1, 4.0, 4.8 | 6.3, 6.4, 6.6 | 7.0, 6.7, 6.7 |
| p99 | 42.2, 40.2, 26.6 | 12.7, 14.3, 13.2 | 14.5, 13.7, 13.5 |
| p99 at the peak | | 13.2, 12.4, 14.2 | 12.6, 12.3, 11.6 |
| p99 near a seal | 356, 344, 191 | 13.4, 19.2, 16.1 | 19.7, 21.0, 18.0 |
| Maximum | 786, 664, 350 | 109, 122, 132 | 109, 125, 99 |
| Broker cores | 10.1, 10.2, 9.8 | 5.8, 5.9, 6.1 | 5.6, 5.2, 5.4 |

[Performance](../../docs/testing/performance.md#one-machine) lists every run of the four `figure-*` faults, which ran in pairs, and of `fanout.json --time-scale 0.6`. They had no control.
`latency.json`, `throughput.json`, `bench closed-loop`, Kafka's fan-out, and the other scenarios of lag, filters and groups were not repeated.
Neither were the following figures, which the manual used to list.

## The archive and the clients

These figures are from a busy 32-core machine, with records of about 250 B and no TLS.

| Measurement | Result |
|---|---|
| 40 M JSON events, archived on SeaweedFS | 2.35 GB, from 10.08 GB in one local copy |
| Reading one key from them | 0.3 to 0.7 s |
| Replaying them | 460,000 to 600,000 records/s per broker core |
| Restoring the metadata of 30 days at 1.5 M records/s | 18 s |
| `produce` and `consume`, by `bin/measure-clients` | 509,000 and 1,165,000 lines/s |
| One Python process, by `clients/python/benchmarks/measure_records.py` | It sends 121,000 records/s in one run, and reads 378,000 to 470,000 in three. |
| One Node.js process, by `clients/typescript/benchmarks/measure-records.ts` | It sends 98,000 to 128,000 records/s in six runs, and reads 406,000 to 480,000 in three. |
| Broker CPU time per record read over HTTP | 1.3 to 1.7 µs with those clients, and 4.7 to 5.8 µs as JSON in responses of the default size |
