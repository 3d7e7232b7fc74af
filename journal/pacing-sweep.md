# Which pacing the fleet's network allows

## Question

At 1.5 M records/s, the flush intervals make about half of the fleet's median of 119 ms. The flush policy derives them from queueing delay, of which much may come from the hosts and not from packets.
Do shorter fixed intervals, fewer TCP acknowledgements, or clients that flush when their forwarder does lower the delay, with direct paths or with the grid and the relay? Only separate machines show the cost per peer and packet.

## Method

Commit 93c1365c ran with a patch that changed the variant every 8 s, on 90 virtual machines of 4 cores with TLS, and 75 generators of 8 cores. The load was that of `fleet-steps.json` at 1.5 M incompressible records/s, on 8,192 ranges.
The planner was stopped during the variants, so a slow broker kept its keys. Each row is one period of 8 s, in the order run, and a backlog can last into the next row.

An interval is a *unit* times the square root of a flush's writes. The adaptive policy chose a unit of about 4.5 ms. Latencies are each generator's median second, in ms. The p99 is that of the median generator, and then of the one at the 90th percentile.
The patch was not kept.

| Direct reads, and a link per rack | p50 | p99 | Writes/s | Cores outside the broker | Mean commit, ms |
|---|---|---|---|---|---|
| Adaptive | 109 | 435; 897 | 9,600 | 1.00 | 13 |
| A unit of 3.5 ms | 101 | 1,851; 2,327 | 10,000 | 1.11 | 15 |
| 5 ms | 119 | 1,126; 1,470 | 7,400 | 0.97 | 12 |
| 3.5 ms, and clients delay their TCP acknowledgements | 103 | 504; 1,389 | 10,000 | 1.08 | 15 |
| 3.5 ms, and acknowledgements of records half as often | 100 | 338; 3,604 | 8,800 | 1.13 | 14 |
| 3.5 ms, and clients flush when their forwarder's batch arrives | 99 | 219; 268 | 9,900 | 1.07 | 15 |
| The same, and the forwarder flushes to its peers just afterwards | 98 | 322; 1,022 | 9,600 | 1.04 | 15 |
| 3.5 ms, and deliveries 1.7 times as often | 99 | 934; 5,210 | 12,900 | 1.14 | 19 |
| 2.3 ms | 104 | 3,457; 7,569 | 13,700 | 1.24 | 23 |

| Grid and relay | p50 | p99 | Writes/s | Cores outside the broker | Mean commit, ms |
|---|---|---|---|---|---|
| Adaptive, 16 s after the ramp | 104 | 1,032; 2,671 | 7,700 | 1.24 | 20 |
| 2.5 ms | 93 | 347; 583 | 9,700 | 1.34 | 24 |
| **4 ms** | **84** | **201; 258** | 7,400 | 1.22 | 14 |
| 1.6 ms | 109 | 805; 7,422 | 11,700 | 1.42 | 32 |
| Adaptive, at the end | 89 | 289; 567 | 7,900 | 1.26 | 16 |
| Adaptive, in a further run with CUBIC instead of BBR, while the hosts withheld more | 106 and 115 | 723 and 2,499 | 7,400 | 1.25 | 20 |

## What follows

- **Pacing is not the lever.** Halving the intervals only moves the wait into the network's queues, which the commit's duration shows. The median stays near 100 ms, and slow machines saturate. The earlier guess that pacing makes most of the median was wrong in that sense.
- The adaptive unit is close to the best fixed one. None of the other variants gained more than the rows differ by chance. Flushing on the forwarder's batch saved the generators 10 to 15% of their CPU time with three links, and nothing with one.
- The grid and the relay save 15 to 20 ms of the median when the brokers have CPU time to spare.
- **The p99 comes from a few machines.** [Congested brokers](congested-brokers.md) set that of the typical generator. Four generators, whose hosts withheld 3.5 to 5 of their 8 cores or had slow processors, lagged by up to 70 s, and set the overall p99 of about 30 s.

## The start of the fleet

A profiled generator needed 48 s from its launch to the first record. For 27 s, its JVM only touched a heap of 8 GiB, because these machines fault pages slowly. It then waited about 10 s for the other generators, and needed 10 s for its clients, producer IDs and groups.
