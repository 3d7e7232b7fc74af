# The benchmark's delivery checker

## Problem

`bench run` has to check every delivery for loss, duplicates, per-key order and exact resume while
it measures: up to 30 M deliveries/s to 600 services in one process. Order is promised only per
key. Blocks are sorted by key hash and streams advance independently, so different keys are
reordered all the time, and a service may read only a slice of the keys.

## Options

The first three were rejected on paper and never built.

| Option | Why not |
|---|---|
| Last sequence per key and service | 600 services x 1 M keys x 8 B is 4.8 GB, with a cache miss per delivery. |
| A counter or an order-sensitive fingerprint per key bucket | Two keys of one bucket may legally swap, inside a block or across a range boundary. That gives false violations unless a bucket is one key. |
| An order-insensitive fingerprint per bucket | Finds loss and duplicates but not reordering, only at the end, and cannot name the record. One send with an unknown outcome makes the expected value ambiguous. |
| **One bit per record in flight, and a link to the key's previous record** | Chosen. |

## The choice

The per-key state moves to the producer, where it exists once instead of 600 times. Each record
carries a dense sequence and the sequence of its key's previous record. A worker sets one bit per
record, and drops a chunk of 4,096 bits when it is full. A bit that is already set is a duplicate; a
clear bit after the drain is a loss.

A slice would see a sparse subsequence, and its chunks would never fill. So the hash space is cut at
every slice boundary of the scenario, and sequences are dense per (generator thread, cell).

The obvious order rule, "the predecessor's bit must be set", is wrong in both directions once sends
can fail. A predecessor that was not stored is legally missing. If it is excused, then in the chain
1, 2 (not stored), 3, the order 3, 1 goes unnoticed. The rule that works: a record that arrives
without its predecessor puts its key into a small table, and a lower sequence of that key that
arrives afterwards is an inversion. Any inversion contains such a link, so the table misses none.
It is a violation only if the late record was acknowledged, which is decided later from the ledger,
because a delivery can overtake its acknowledgement. Without failed sends the table stays empty.

A restart keeps the worker's bits, so an inexact resume needs no check of its own.

## Evidence

- A model with full per-key state gives the same verdict on 5,000 random histories with failed
  sends, drops, repeats and moves (`DeliveryCheckerTest`).
- `ScenarioRunTest` runs the whole benchmark against an in-memory log that reorders different keys.
  It passes without a fault, and fails on each of 19 planted ones.
- The planted swap went undetected at first. It exchanged two adjacent records of one key from
  different generator threads, whose order nobody promises; it now picks two of one producer. That
  shows a limit: order is checked per key and generator thread. To cover order across producers, a
  key moves to a random producer ID whenever none of its records is in flight.

## Cost

One thread, 600 checkers, 216 B records in batches of 100 that were already in the CPU cache, with
the latency histogram and the boundary log; three runs each on a busy 32-core AMD EPYC.

| Payload check | ns per delivery |
|---|---|
| None | 26, 27, 40 |
| CRC32C (chosen) | 38, 46, 75 |
| XXH3 | 45, 58, 60 |

So 30 M deliveries/s cost the checker 1.1 to 2.3 cores.

## Boundary latency

Whether a delivery counts toward boundary p99 depends on seals that are known only later. Keeping
just the slow deliveries would be smaller, but wrong whenever the boundary p99 is below the cut. So
each delivery is logged as 8 bytes (hash prefix and latency), and evaluated 10 s later against an
index of seals by second and hash prefix, at 3 to 5 ns each. The log is capped at 512 MiB, which is
2 s at 30 M deliveries/s. A seal that arrives too late is counted in `missedSealCount`.

## The generator's heap

The first `rise-and-fall.json` run had no violation but a p99 of 34 s. Deliveries collapsed at
about 2 M/s and recovered 40 s later under a higher load, and the generator's own scheduling delay
had a p99 of 442 ms, which pointed away from the brokers. The generator was 25 GiB resident: ZGC
grows toward its maximum heap before it reuses memory, the client allocates every received frame,
and these virtual machines fault in fresh pages at about 0.4 GB/s, which is 2 M records of 216 B.
With a pre-touched heap of 3 GiB as the soft limit, the same build had a p99 of 122 ms and a
scheduling delay p99 of 3.6 ms (one run each, with a load average near 40 on 32 cores from other
work). The launcher now pre-touches 4% of memory, and `HeapLimit` makes that the soft limit.

`fanout.json` stalled the same way at 0.5 M deliveries/s, probably because 600 consumers that fall
behind may each prefetch 16 MiB, far above the soft limit. With 1 MiB each, the heap stayed under
4 GiB and the run drained, at 13 M deliveries/s on the busy machine. The stalled run also showed a
wrong verdict: records that were still arriving at the drain timeout were reported as lost. A run
in which deliveries continue now fails as `NOT_DRAINED` instead.
