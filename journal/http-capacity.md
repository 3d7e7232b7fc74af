# HTTP capacity: 600 tokens and 2,400 workers on three brokers

## Problem

In a trial of release 0.2.0, three brokers refused 408 of 600 services that each had a token, and served at most 384 workers. The limits were 64 tokens and 128 consumers per broker.
After 64 finished polls, even `/v1/health` was refused for 30 s. Each earlier memory bug had also added a budget or a reserve, so a produce request passed six of them.

## Tokens and workers

| Cause | Change |
|---|---|
| Each token's client had a thread and three descriptors. | All clients share up to four loops (`ClientThreads`). An exception on a loop now fails the clients of all tokens, whose callers then retry. |
| A cached idle consumer kept its token's client from eviction. | Only running requests, streams and workers keep a client: `HttpConsumerPoolTest#idleConsumerDoesNotKeepTheClientOfItsToken`. |
| The limit on consumers assumed a full prefetch buffer for each, although bytes were already bounded. | The count follows the connections. A new consumer's prefetch limit is the budget divided by the present count, and at most 2 MiB. |
| Idle polls, running polls, idle workers and running workers each had a limit on prefetched bytes. | `PrefetchBudget` orders all of them by idle time. |
| A limit on running requests kept connections free for probes, but not those of an address at its own limit. | A connection above any limit serves one probe. The limit on running requests is gone. |

One client for all tokens, with the rights checked in the gateway, would save up to 18 sockets per token. It was rejected, because rights, quotas and producer namespaces would then exist twice.

## Measurement

`clients/python/benchmarks/measure_capacity.py` ran 600 tokens with four workers each, every token on all three brokers, with default settings and TLS. The machine had 32 cores and a load average of 50 to 150.
No request was refused, no session expired, and each service got each of 30 records once. Each broker used 1.25 cores, 1 GB of resident memory and 4,300 sockets, for 800 heartbeats and 450 other requests per second.

The first version of that script ran 2,400 Python workers as threads of 24 processes. All joined, but at a load average of 250 about 2,400 sessions expired in 30 s, and an eighth of the records came again.
The brokers' threads were mostly idle, so the likely cause is the 200 threads that shared each interpreter. That was not confirmed.

## Produce requests

A request is now admitted once, with an estimate of its body, its parsed lines and its unacknowledged records, or refused at once without effect. After a second, it holds only its unacknowledged records.
That replaced `RetainedBodies`, `ParsedLineCharge`, `SendBudget` and two reserves, and removed a semaphore and a map update per record.

Sent records cannot be evicted, so the rule must leave room after any number of stalled owners. An owner is a token and a topic. With a limit L, of which F is free:

| An owner may hold | Left for another after N stalled owners | Result |
|---|---|---|
| F | About L / 2^N | The earlier rule. It failed at 14 owners. |
| F, and a fixed reserve for small owners | A fixed size, until small requests have filled the reserve | Two more constants; not built |
| F² / L | About L / N² | Chosen. A lone owner gets 38%, which fills its client's send buffer, and only a full buffer sheds unavailable keys. |

With 288 MiB, `ProduceBudgetTest` finds room for 12 MiB after 3 owners, 512 KiB after 20, and 16 KiB after 100. With a few hundred owners that all upload megabytes to unavailable keys, every produce request of the broker is still refused until their records time out.

In a small heap, other buffers could take the room that stalled owners had left. The limit therefore never falls below 1.5 times the present use, unless it was lower already.

The wait of a large native request behind its own client's slow uploads is [in the network layer](bugs/slow-uploads-evict-each-other.md). HTTP callers cannot cause it, because the gateway reads a body whole before it sends any record.

## A graceful stop

SIGTERM closed HTTP connections without a response: of 49 such requests in three stops, 31 had stored their record. After its own drain, a broker now waits for the commits of its workers' open batches,
refuses new requests, and answers the running ones. Draining HTTP first was rejected, because `/readyz` would not yet tell a load balancer why. The test is `HttpServerTest#drainAnswersTheRunningRequestsAndStartsNoOther`.
A request that still waits for an unavailable key after 5 s gets no response.
