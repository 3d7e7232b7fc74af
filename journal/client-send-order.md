# Send order in the client

## Problem

Pipelined records of one key must be stored in send order (I6) while their leader changes under them. One connection
carries all keys, topics and producer IDs of a client, so a stalled interval must not stop the others.

The alternatives below were rejected by reasoning, not by measurement.

## One location per key

A key's unanswered records are a prefix on one connection and a suffix in its topic's waiting queue. Only a rejection or the
connection's close moves the prefix, and it returns to the queue, which is sorted by send index before anything leaves it.

- **Applying fresh routes at once** would send record 2 to the new leader while record 1 still waits for its rejection from
  the old one. Fresh routes therefore change only intervals that have no connection. An idle interval pays one rejection instead,
  which saves counting outstanding records per interval.
- **Queueing on a connection before its handshake** would leave records with a paused broker, whose kernel still accepts TCP,
  for another silence timeout, and make their outcome unknown. Records wait in the topic's queue until the handshake is done, so
  fresh routes can still move them, and a timeout can say `NOT_STORED`.
- **Resending everything after each backoff** would push a full 4 MiB window through the shared connection ten times a second
  while an interval has no quorum. From the third failure in a row, one record probes the route and the rest wait for its answer.

The route backoff was first one per topic. Reading the broker's rejection code showed that frequent handoffs of different
intervals would hold it at its 100 ms maximum, so the first two failures of an interval now restart it.

## The buffer share of an unavailable interval

Failing sends as soon as an interval's waiting records reach a cap would turn every failover into errors for a fast
producer: at 1 M records/s, half of the 64 MiB buffer is full in well under a second. Blocking without limit would let one
interval stop all keys. The client blocks for the first 3 s. After that it fails the newest waiting records of the unavailable
intervals until they use half of the buffer. It fails none if all keys are unavailable, since that would help no other key.

The cost: other keys can be blocked for up to 3 s, if the buffer fills in that time.

## Acknowledged spans

Brokers need the spans that a producer saw acknowledged, to keep their sets small. A `SpanSet` per producer is the obvious
structure, but after a stall it has one hole per stalled record, and filling them from the bottom moves the whole array each
time. Each unresolved record instead holds the acknowledged run directly before it, and an acknowledgement joins two
neighbors in constant time.

A section normally carries only the run before the oldest record. During a stall that run stops growing, so brokers also need
the later ones. Remembering what each connection was told would cost 500,000 x 90 counters. A section instead carries all runs with
probability (its records) / (4 x unresolved records). In a test with one stalled interval and 10,000 other records, each broker's
set stays below 150 spans; the test fails without the full reports.

## Batching

The loop sends the first record after a pause at once, and then polls the buffer every 500 µs until it is empty. Senders wake
it only when it is not polling. A limit on requests in flight also makes batches grow, but adds up to a whole commit time, which is
50 ms on a slow disk.

With 1,000 quiet clients in one process, a third of the I/O threads' CPU time was in timed `epoll` waits. Each record caused one
poll that found nothing, so a client that was idle for four intervals now skips it. The gain was not measured by itself.

## Evidence

`RandomFaultTest` runs two producers and a restarting consumer through resets, one-way partitions, crashes, stalls and
handoffs on fake brokers. It passed 2,000 seeds with long timeouts and 2,000 with 300 ms timeouts. All tests passed on their
first run, which proves little, so eight rules were removed one at a time (`mutations/client-*.patch`); a test caught each.

Single runs against three real brokers, on a 32-core machine shared with other work (load average about 40), with 16-byte keys,
10,000 uniform keys, 16 initial ranges, no injected fsync delay, one consumer, and per-key order checked:

| Run | Result |
|---|---|
| 10,000 records/s of 50-byte values, about 150 each of splits, merges and handoffs, one broker paused for 5 s | Longest delay 899 ms |
| The same with about 100 each, and one broker killed | Longest delay 112 ms |
| One thread sending 6 M 16-byte values, twice | 1.7 and 2.2 M records/s; 112 to 127 ns of CPU per record on the sending thread |
| One thread reading them, eight times | 30 to 49 ns of CPU per record on the polling thread; 1.7 to 4.2 M records/s, waiting for the brokers |
