# The fleet on 90 brokers, during the work on 0.5.0

## Question

With 2,000 producer clients and 600 services, 0.4.0 collapsed at 3 M records/s while many brokers idled. Do the new client queues, the planner, replica sets and I/O loops remove that collapse, and what limits the latency next?
Only separate machines show the cost per peer, and brokers of unequal speed.

All runs had 90 virtual machines of 4 cores, with TLS, heaps of 3 GiB and 2 ms added to each fsync, and 75 generators of 8 cores. The network is a tunnel on the machines' own cores. Each figure is one run.
**The hosts were contended.** They withheld up to 2.6 cores from a broker, and up to 5.6 from a generator. Which machines suffered changed within minutes.

## Where the time goes

`fleet-steps.json` has incompressible records of 220 B. Commit 3cc6dcf7 ran first, and then 0.4.0 on the same machines. Cells are **0.4.0 → 3cc6dcf7**.
The "median generator" is the median over the generators of each one's median second. It leaves out the few generators whose own consumers fell behind, which decide the overall p99.

| | 0.3 M/s | 1.5 M/s | 3 M/s offered |
|---|---|---|---|
| Carried | All | All | 2.36 → **3.03 M/s** |
| p50 of all deliveries, ms | 131 → 104 | 259 → 119 | 2,933 → 244 |
| p99 of all deliveries, ms | 844 → 528 | 9,372 → **22,151** | 44,565 → 27,918 |
| p99 of the median generator, ms | 373 → 274 | 1,876 → **299** | 19,530 → 7,438 |
| Limit: the packet model's p50; p99, as ingest plus delivery | | 100; 1,384 on direct paths, and 67; 2,935 with grid and relay | |
| *Mean cores of a broker machine, of 4* | | | |
| Computing: the broker in user mode | 0.68 → 0.68 | 0.94 → 0.89 | 1.13 → 1.30 |
| Sending and writing: the broker in the kernel | 0.23 → 0.26 | 0.25 → 0.31 | 0.26 → 0.34 |
| Sending: the tunnel, and other processes | 0.83 → 0.90 | 0.88 → 0.97 | 0.93 → 1.07 |
| Waiting for the disk | 0.10 → 0.12 | 0.07 → 0.11 | 0.05 → 0.08 |
| Withheld by the host | 0.73 → 0.57 | 0.47 → 0.32 | 0.36 → 0.34 |
| Idle | 1.43 → 1.45 | 1.39 → 1.38 | 1.28 → 0.87 |
| *The median broker* | | | |
| Cores of the data loop | 0.33 → 0.12 | 0.49 → 0.20 | 0.57 → 0.30 |
| Cores of the I/O loop | 0.25 | 0.28 | 0.29 |
| Cores of the delivery loops | 0.29 → 0.28 | 0.51 → 0.45 | 0.69 → 0.74 |
| Mean ms in forwarding, per hop | 25 → 22 | 41 → 31 | 51 → 43 |
| Mean ms in the leader's queue; commit; delivery | 9; 13; 24 → 9; 14; 17 | 13; 28; 28 → 9; 15; 19 | 11; 37; 34 → 12; 47; 24 |
| Writes per second | 10,800 → 10,500 | 7,300 → 9,800 | 5,800 → 7,400 |
| Delivered bytes of the busiest broker, over the median | 2.1 → 1.3 | 3.0 → 1.5 | 2.0 → 1.5 |
| Brokers that led under 1,000 records/s | | | 42 → 1 |

| The whole run of 120 s | 0.4.0 | 3cc6dcf7 |
|---|---|---|
| Half of the brokers; 90%; the last had stored their records, sampled every 4 s | 123; 139; 175 s | 123; 123; 127 s |
| Failed sends | 6,035 timeouts, and 241,502 sends without an acknowledgement in all | 0 |
| Acknowledgements: p50; p99 | 385 ms; 36 s | 162 ms; 4.6 s |
| Range handoffs; recoveries without a fault | 98,648; 45 | 25,748; 0 |
| Verdict | Failed sends | One generator was still catching up at the drain timeout, so its loss check did not run. No other violation. |

**Why the last were last.** In 0.4.0, a few brokers had more work. Now the last are consumers. At 1.5 M/s, eight generators had a p99 above 1 s. The host withheld 3.7 to 4.9 cores from six of them, and 2.2 and 1.0 from the other two.
The one with 1.0 is not explained, nor is it why their lag was larger than with 0.4.0. The clients' own cost therefore matters: their I/O threads take 1.1 to 1.6 cores of a generator.

## Other runs

These use `fleet-json.json`, with JSON values and 590 distinct filters, on three different sets of machines. Latencies are the median generator's p50; p99 in ms.

| Build | 1.5 M/s | What it showed |
|---|---|---|
| 91f55ea3: the old controllers, zstd, direct reads | 114; 532 | 2.87 M/s were carried, with lagging consumers. The delivery loops took 0.41, 0.79 and 1.20 cores at the three rates, and zstd was 40% of that. There were 84,587 handoffs. |
| 9705de5c: the first planner, relay and grid | 183; 876 | 3.0 M/s were acknowledged, but only two thirds of their deliveries kept up. Splits stalled. One generator did not drain. |
| 3cc6dcf7 | 144; 520 | This was 6 to 15 s after a ramp of 30 s, and before the rack cut below. |

Five runs of 38 s followed the second row on its machines, with 16,384 ranges and a ramp of 15 s. They are too short for the planner to settle, and had up to 396 recoveries without a fault.

| In this order | p50; p99 | Broker MB/s sent | Cores of the delivery loops |
|---|---|---|---|
| Direct reads and a link per rack, on new processes | 299; 3,867 | 40 | 0.83 |
| Relay and grid | 218; 3,523 | 56 | 0.92 |
| Direct reads and a link per rack | **178; 676** | 40 | 0.81 |
| Relay, and a link per rack | 214; 975 | 54 | 0.97 |
| The same, with delivery and compiler threads at nice 10 | 172; 4,424 | 53 | 0.97 |

The [packet model](grid-model.md) favored the relay, but it has no CPU cost. The real relay adds a sixth to loops that already wait for cores, so it and the grid are off by default. One noisy run each is weak evidence.

**A rack cut.** Rack 0 was cut off for 18 s at 1.5 M JSON events/s, with 3cc6dcf7. Applying the cut took 1.3 s. No send failed, and every delivery was checked. The rate dipped for four seconds.
The p50 rose from 140 ms to 1.2 s, and was 0.3 s again after 13 s. The median generator's p99 was then still 6.3 s, so the goal of 250 ms is far off. The rack's return caused a dip of one second. No step was traced.

## What stood in the way then

1. **Pacing.** A record passes a paced client link and a paced forwarder link, and then waits 19 ms for its delivery. That is most of the median of 100 ms, also at a tenth of the load.
2. **The CPU time of deliveries.** Each loop builds its own chunks, indexes and compressed frames.
3. **The planner still moves too much.** At a steady 0.3 M/s, a fifth of the ranges moved in 12 s, and at 1.5 M/s in 16 s. The goal is 2% per minute.
4. **The hosts.** On these machines, the model without any broker logic has a p99 above 1 s. A p99 of 100 ms cannot be shown there.

## The start of the fleet

A [later profile](pacing-sweep.md#the-start-of-the-fleet) shows that most of the 50 s are the touching of the heap. The first guess was lookups. A client answers `createProducer` from its cache only within a burst of 64 creations, and the generator created its 500,000 IDs across all clients in turn, so each asked the one coordinator.
It now creates each client's IDs together. One generator then took about 24 s from its launch to the first record, including the wait for the slowest of the others. That change was not timed by itself.

## Second question

Do the steadier planner, compressed blocks, cheaper deliveries and the redirects of congested brokers carry 3 M JSON events/s, and do the grid and the relay now win? What do a rack cut and a power loss cost at the user's peak?

Commit 3a771ece ran on a new set of the same machines, once per scenario. The hosts withheld 0.12 cores from the median broker, 0.5 to 0.7 at the 90th percentile, and up to 2.8. That is less than in the first runs, so the two sets are not strictly comparable.
The generators were cheaper too: each had 4 consumer threads, and its clients shared 4 I/O threads (`--set ioThreads=4`). The build still had the [redirects of congested brokers](congested-brokers.md), which moved no session in the first two periods of the JSON run.

### Where the time goes with JSON

This is `fleet-json.json` with direct reads, through 28,938 splits. Latencies are in ms, over all deliveries.

| | 0.3 M/s | 1.5 M/s | 3 M/s |
|---|---|---|---|
| p50; p99 | 63; 141 | **81; 250** | 143; **10,551** |
| p99 of the median generator | 128 | 200 | 3,457 |
| Limit: the packet model's ingest plus filtered delivery, p50; p90; p99 | | 57; 102; 958 | 59; 118; 2,366 |
| *Mean cores of a broker machine, of 4* | | | |
| Computing: the broker in user mode | 0.76 | 1.07 | 1.60 |
| Sending and writing: the broker in the kernel | 0.25 | 0.27 | 0.31 |
| Sending: the tunnel, and other processes | 1.02 | 0.91 | 0.93 |
| Waiting for the disk | 0.11 | 0.09 | 0.05 |
| Withheld by the host | 0.27 | 0.24 | 0.24 |
| Idle | 1.55 | 1.39 | 0.86 |
| *The median broker* | | | |
| Cores of the data loop; the I/O loop; the delivery loops | 0.13; 0.24; 0.38 | 0.22; 0.29; 0.60 | 0.30; 0.29; 0.96 |
| Mean ms in forwarding, per hop; the leader's queue; commit; delivery | 17; 7; 10; 8 | 27; 8; 13; 10 | 35; 11; 27; 17 |
| Writes per second; MB/s sent | 11,500; 10 | 10,000; 33 | 7,600; 65 |
| Delivered bytes of the busiest broker, over the median | 1.30 | 1.31 | 1.60 |

The model sent a third of the fleet's delivered bytes over direct paths, and does not avoid slow machines. The fleet's p99 at 1.5 M/s is thus below the model's, and its median 1.4 times as high.

No send failed, and all 3.5 billion deliveries were checked. Half of the brokers had stored their records after 122 s, and all after 126 s, sampled every 4 s. The last consumer finished after about 145 s.
The planner moved 2% of the keys between seconds 58 and 75, and none in that time of the run with random values. The whole run had 6,203 range handoffs, and two streams were recovered without a fault.

**Why the last were last: slower machines.** From about 2.2 M/s on, the slowest tenth of the brokers had no idle cores. Their commits took 150 to 400 ms, and 50 to 260 of their subscriptions lagged.
A filtered subscription that lags costs its broker more per record, so those did not catch up under the load. The planner moved the keys of those brokers, but gave some to brokers whose deliveries had already filled their machines.
Zstd is 35% of the delivery loops at 3 M/s.

### Other runs of that build

| Run | 0.3 M/s | 1.5 M/s | 3 M/s | Notes |
|---|---|---|---|---|
| JSON, with the grid and the relay | 64; 242 | 83; 320 | 301; 17,957 | The brokers use 0.25 to 0.4 cores more, so both stay off. |
| `fleet-steps.json`, with random values | 64; 202 | 81; 1,729 | 145; 14,156 | No send failed. At 1.5 M/s, the median generator's p99 was 168 ms. Two generators lagged by seconds, which is not diagnosed. |

### A rack cut and a power loss

One run at 1.5 M JSON events/s had a p50 of 81 ms and a p99 of 160 to 180 ms before the faults.

| Fault | Result |
|---|---|
| A rack is cut off for 21 s. | The rate dips for one second. The p50 is 600 ms for 4 s, and then about 200 ms. The p99 rises to 4 to 9 s, and stays there while the rack is down. The median survivor is as busy as at 3 M/s, and the slowest have 1,400 to 1,900 sockets and hundreds of lagging subscriptions. |
| It returns. | The p99 is under 400 ms after 7 s. About 13,000 of the 16,400 ranges are handed off in 25 s. |
| The three racks lose power within 5 s, and start 2 s later without a touched heap. | A sampled broker listens after 5 s. The first deliveries come 9 s after the start, and the rate passes 1 M/s after 19 s. The compiler takes 0.3 cores, and TLS handshakes 0.25. |

**The fleet did not recover from the power loss within the run.** Consumers were 35 to 65 s behind for 100 s, also while cores idled after the load had ended. 46 group commits timed out after 30 s, which the run counts as violations.
The run was stopped before its verdict, so its loss check did not run. It reported no repeated or reordered record until then. One broker's links failed at the same time, through a fault of the hosts.
The cause is not diagnosed.

### What stands in the way now

1. **The CPU time of deliveries on slow machines,** at 3 M/s and with a rack down, and the higher cost of a filtered subscription that lags.
2. **Nothing moves deliveries off a slow machine.** The planner sees only the data loop's load.
3. **The network.** [Shorter intervals](pacing-sweep.md) only lengthen its queues, so the median stays at 60 to 80 ms.
4. **The recovery from a power loss.**
