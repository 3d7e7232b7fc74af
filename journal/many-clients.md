# Two thousand clients

**The problem.** On 90 brokers, `fast-surge.json` had a p99 of 112 ms with 300 clients, and of 889 ms with 2,000 clients, 500,000 producer IDs and 600 consumer clients (`d3357f26`, one run each).
The generators' own scheduling delay had a p99 of 362 ms. The work below ran on one machine and in the simulator. **Neither reproduced the 889 ms,** so its cause is not established.

## Where the cost is

`scenarios/many-clients.json` is a tenth of that load, with the same rate per client, and the same rate and count of client links per broker. Nine brokers and the generator shared 24 cores of an
AMD EPYC virtual machine. In three runs before any change, the p99 was 41 to 49 ms, and that of the scheduling delay 8 to 11 ms.

| Part | Cores at 150,000 records/s |
|---|---|
| The I/O threads of 200 producer and 60 consumer clients | 8.0 to 8.3 |
| The generator's sending and checking threads | 1.4 |
| Nine brokers, of which the data loops | 9.2 to 9.5; 5.2 |

The client library thus costs six times as much as the generator's own code. A generator of the large run had 43 clients, which is 1.4 of its 4 cores before the network tunnel's 100 µs per packet.
A slow generator can therefore saturate, and one of 60 decides a p99. That is a guess, which `generators` in the next report can confirm.

An idle client takes one thread, 11 descriptors, 217 KiB of heap and 0.18% of a core (100 clients of nine brokers for 30 s, on a busy machine). Its timers and probes were left alone.

## What each change gained

| Change | Measurement | Before | After |
|---|---|---|---|
| Leaders announce handoffs | Simulated, 400 clients and two restarts: records that were sent twice | 1.23% | 0.03% |
| | Route lookups per second there | 60 | 2 |
| | `many-clients.json`, together with the next two changes: boundary p99, ms | 307, 518, 506 | 68, 56 |
| | Its longest delay, ms | 352, 594, 582 | 155, 97 |
| | Its p99, ms | 49, 42, 41 | 62, 44 |
| A channel names its leader's process | Named producers that forget their spans when a client changes its forwarder | All of that client | None |
| [Rarer checkpoints](producer-state.md#the-cost-of-100000-named-ids) | p99 with 100,000 named IDs on three brokers, ms | 47, 57, 81 | 21, 23 |
| [Header signatures](header-filters.md#sixty-distinct-filters) | Filters' share of the delivery threads | 35% | 8% |

**Handoffs.** A client learned of a handoff only when one of its records was rejected. Each handoff thus delayed a record of every client by a round trip through the forwarder, and a second
rejection within 2 s also cost a route lookup. That grows with the clients, and above 1% it decides the p99. The leader now sends the same rejection to all of the topic's clients when the end marker
commits. A client follows a hint that returns no record without counting a failure. The run with a p99 of 62 ms had a scheduling delay of 29 ms; the scenario has too few handoffs for its p99 to gain.

```sh
bin/simulate-scale rolling-restart --count 2 --brokers 18 --peak 300000 --clients 400 --cores 2 --ranges 1228 --split-rate 65 --rate-divisor 20
```

The simulated runs of this entry had a host per client and one consumer. Today, each client of that command also consumes.

**Spans.** Any new connection made a client's named producers [forget their spans](bugs/restore-reports-dropped-records.md), which leaves a gap in each of their rows on every broker. Clients change forwarders
all the time. The rule only needs the receiving process to be older than the reported records, so a channel to the same process now keeps them (`ForwardedReportTest`). The saved CPU time and heap were not measured.

## What gained nothing

Neither was kept.

- **Aligning the queues.** A client flushed when its forwarder's batch arrived, and the forwarder flushed its links to the leaders a third of an interval later. In the simulator, p50 / p99 at the peak rose from 29 / 49 ms to 31 / 54 ms,
  with 2% more batches (`surge --brokers 36 --peak 600000 --clients 360 --cores 2 --write-nanos 400000 --ranges 1638 --split-rate 650 --rate-divisor 20`). The margin that the clients' answers need is about the
  mean wait that it replaces. Flushing once all clients have answered was not tried, nor was aligning the leader's queue, which is the shortest.
- **One wake-up for all links of a client.** The guess was that timers and polls cost most. Two generators of 20 clients ran side by side, three times. The old one took 0.95, 1.08 and 1.31 cores for 0.40, 0.46 and 0.64
  writes per record, and the new one 0.75, 0.94 and 1.31 for 0.31, 0.40 and 0.65. Both lie on one curve, so a client pays per packet.

## A tenth of the target

`scenarios/production/target.json` at a tenth keeps all 600 groups, so each of nine brokers has the load of one of the 90. They would have 36 cores, and here shared 32 with 820 clients.
**That does not fit.** Each row is one run at `--time-scale 0.8`, with a peak of 300,000 records/s.

| Run | Result | Cores of delivery threads; data loops; clients |
|---|---|---|
| Before the header signatures | Saturated, and stopped without a report | 14.4; 1.9; 7.7 |
| `07f2689b`; the host withheld about 3 cores | It fell behind from about 100,000 records/s and 1.8 M deliveries/s, and was 65 s behind at the end. | 10.8; 3.6; 6.7 |
| `07f2689b` with a tenth of the groups too | p50 / p99 of 45 / 145 ms at the peak, with a scheduling delay of 81 ms at the p99; no violation | 5.3; 5.2; 8.6 |

The second run counted two violations. A repeat on an idle machine showed that both were `NOT_DRAINED`: one for the generator, and one for workers that were still catching up. With a drain timeout of 180 s,
`884e00cf` was 43 s behind at the end of the load, and then had no violation in 291 M deliveries. Its 222,341 repeats all followed refused commits (one run each).

## Why filtered deliveries collapsed

**Roofline, estimated.** A broker sends 670,000 deliveries/s, or 150 MB/s, to about 400 sockets. With a pause of 40 ms, that is 10,000 writes/s. At 15 µs each, and about 1 ns per byte with TLS, they take 0.3 cores.
A tunnel that costs 100 µs per packet adds one core, and as much on the receivers. The engine is BoringSSL, which takes only 12% of a delivery thread, so TLS was left alone.

| Cause | Change |
|---|---|
| A flush held one chunk, which is 33 ms of such a stream. After a longer pause, all live subscribers took turns as lagging ones, and that backlog kept the pause at 40 ms. | A flush has up to 16 chunks (`a32ef6f0`). |
| Each frame listed all records of its key slice, to keep one in 60, and took a pooled buffer. | It tests the filter's matches, and small frames are copied (`311be914`). |
| Each lagging socket passed through its chunks alone. A delivery cost about 2.5 µs on a starved core, much of it in memory loads. | Subscriptions with filters share turns of up to 8 chunks (`b96f7972`). |
| The pause followed only the broker's cost. With 1,800 clients, the generator's six cores saturated below 20,000 records/s, also after the first three changes. | A loop makes about 5,000 writes/s at most, until its pause is 40 ms (`a531a3c9`). |

Each row below is one run of a reduced `scenarios/filtered-groups.json`: three brokers of 2 cores, a generator of 6, 100,000 records/s of 220 B, 1,000 ranges and an fsync delay of 2 ms. There were no groups.
590 consumers with filters and 30 without had a client each, and the 590 stopped for 5 s.

| Build | Cores of all delivery threads | Median and worst one-second p99 before the stop, ms | After the resume |
|---|---|---|---|
| `884e00cf` | 2.24 | 173; 458 | Not caught up after 12 s; the live consumers were 9 s behind, and rising |
| The first three changes | 1.73 | 98; 127 | Not caught up after 12 s; live p99 up to 3 s |
| All four, and the [fair order of turns](chunk-cache.md) | 1.63 | 79; 152 | Caught up in 11 s; live p99 up to 0.8 s |

The changes were not measured singly. A first comparison on brokers of one core showed nothing: the compiler and the data loop left a third of the core, and the builds before and after the first change both collapsed.
A tailing delivery now costs 0.8 µs, and one during the catch-up about 1 µs, so **lag is still dearer than tailing.** Writes are half of both, and filters an eighth.
The unreduced scenario has no complete run: its 1,800 clients take over 30 s to start, and six runs exceeded their time limit of 110 s.

On 90 brokers of 4 cores, one incomplete run of `target.json` no longer collapsed, but saturated at about 2.2 M records/s and 40 M deliveries/s. Delivery threads then took 0.8 cores of the median broker, and the generators had no CPU time left.
Its p50 was 147 ms even at 0.24 M records/s. The write limit explains a pause of about 25 ms there. The threads' CPU time suggests 80 ms, which only the [flush policy](flush-policy.md) can set; the pause was not measured.

Not tried: capping that policy's pause, one tail chunk for all loops of a broker, sharing turns between narrow key slices, and a cheaper frame in the client, whose handlers are a tenth of its I/O threads.

## The runs on 90 brokers

Start each command on 60 generators, as in [Several machines](../docs/testing/benchmarking.md#several-machines). The last two need brokers of 4 cores, `--tls-ca` and `--token-file`.
All workers of a group share one generator, which cannot check 3 M records/s, so those commands turn the ten full readers into plain consumers of key slices.

```sh
bin/rangelog bench run scenarios/production/fast-surge.json
bin/rangelog bench run scenarios/production/fast-surge.json --set load.clients=2000 --set load.producerIds=500000 --set consumers.clients=600
bin/rangelog bench run scenarios/production/target.json --set 'consumers.classes[0].group=null'
bin/rangelog bench run scenarios/production/target-faults.json --set 'consumers.classes[0].group=null' --set events=null
```

Small copies of `target-faults.json` passed on a local cluster with its faults, and from three generator processes with TLS.

1. Is the scheduling delay high on all generators, or on a few? If a few, repeat with twice the generators.
2. Do the clients stay on their forwarders? `socketWritesPerRecord` near 1 means that they have gone direct, which multiplies the packets.
3. Can tunnelled machines reach 100 ms at all? The client interval alone was [55 ms](forwarding.md#the-grid) there. Run the packet model with 2,000 clients.
4. What does a rolling restart do to 500,000 named IDs? Each restarted leader still makes all of them forget their spans, so 90 restarts can leave 45 M gaps per broker for lookups to fill.
