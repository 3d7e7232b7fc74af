# A relay for live workers with filters

## Problem

In the fleet, a broker has about 200 workers with filters, even with replica sets. Each gets about 16 records per 10 ms at the peak, and under two at a tenth of it. A socket write costs more than those records, so the flush pause grows to 25 to 40 ms.
The packet model gave a delivery p99 of 56 ms with a relay and 72 ms without, and the writes that the relay saved lowered the p99 of ingest from 311 to 80 ms.

## Design

A relayed session is a consume connection inside a channel. The source runs the same `ConsumeConnection`, access check and quota as for a socket, so no invariant is new.

| Question | Choice | Why not the alternative |
|---|---|---|
| Which broker is a worker's relay? | The less busy of two of its own sources | Workers with the same keys and rack have the same 15 sources, so this forms the modelled mesh of 15 by 15 without any assignment. A random broker would give each source 90 links. |
| Which links? | Links of their own, on the delivery loops | The producers' links run on an I/O loop, and have their own pacing. Each delivery would cross two more threads, and a burst of deliveries would delay acknowledgements. |
| When does a session use the relay? | After it has started directly, and its channel has opened | A new session through a relay has two brokers that may be silent, and the client cannot tell which. Failovers thus keep their old paths and times. The price is one handshake per source, as before. |
| What if the relay is its own source? | It connects to itself. | A local shortcut would save a 15th of the copies, and need a second kind of channel. |
| How does a slow client push back? | It does not. The relay closes its link at 4 MiB, and the client then reads directly. | A window per channel would be a third kind of credit, for clients that are not live anyway. |
| What bounds the source's memory? | 512 KiB of subscriptions per channel, and 8 MiB for all. A session beyond that reads directly. | The clients' accounts count sockets, and these sessions have none. |
| How often does a source flush? | It pauses 150 µs per relayed session of the last flush, up to 10 ms. | With five links per loop, the old rule would flush at every commit, in batches too small to compress. |
| How often does a relay write? | It pauses 600 µs per client of the last flush, up to 8 ms. It pauses longer above 32 clients, or if the flush policy says so. | Without a minimum, each batch of each source would cause a write to every client. |

The client's link times out 250 ms before its sessions do. Otherwise a paused relay would make the client suspect all 15 sources.

A slow relay delays all sessions alike, which looks like a general overload. The consumer therefore [races](replica-selection.md#slow-paths) one session against a direct connection to the same source, and drops the relay if that wins.
The first version chose the latest session for the race, which is usually the one whose source is the relay itself. Both paths then crossed the slow broker, and the consumer stayed.

A consumer first kept its relay for as long as that worked, even after it had returned from another rack. It now replaces a relay that is no longer one of its sources.

## Measurements

In the simulator, 200 workers with one filter read 8 replica sets from the 8 brokers of one rack, at 3,200 records/s. Writes are those of one such broker to workers and relays. Each row is one seed, without a model of CPU time.

| Path | Writes/s | Publish-to-deliver p50; p99 in ms |
|---|---|---|
| Direct | 4,833 | 22.5; 42.7 |
| Relay, with about 25 clients each | 4,565 | 12.0; 19.7 |

The relay thus halves the delay for the same writes here. The fleet has 13 clients and 15 sources per relay, which by the pacing rules makes about 3,100 writes/s.

On real processes, `relay.json` ran scaled down to three brokers with TLS and 60 workers at 8,000 records/s, on 8 cores at a load average of 27 to 48. No run had a violation. The delays say little on such a machine.

| Path | p50; p99 in ms | Broker CPU seconds |
|---|---|---|
| Relay | 299; 2,474, then 17.5; 48, 15.5; 85, 12.3; 27 and 12.9; 24 | 13.0, 21.6 and 21.8 in the first three |
| Direct | 20.0; 48, and 18.6; 43 without compression | 16.6 in both |

The first run did not repeat, and its cause is unknown. Its low CPU time suggests that its brokers were starved. With one source per worker, the relay saves no write, and costs about 30% more CPU time.

## On 90 brokers, the relay lost

The fleet ran at `9705de5c` with 1.5 M JSON records/s, once for 38 s per row. The hosts withheld 0.5 of 4 cores from the median broker, 1.6 at the 90th percentile, and 1.7 of 8 from the median generator. No run lost a record.

| Deliveries | Producers | p50; p99 of the median generator, ms | MB/s sent per broker | Delivery cores | Loop delay, ms |
|---|---|---|---|---|---|
| Direct | A link per rack | 178; 676 | 40 | 0.81 | 2 |
| Relay | A link per rack | 214; 975 | 54 | 0.97 | 11 |
| Relay | Grid | 218; 3,523 | 56 | 0.92 | 10 |

Batches waited 20 ms in the relay, instead of the planned 8. CPU time was the limit, which neither the packet model nor the simulator's run had. Direct reads are therefore the default, and the relay stays behind `relayMode`.

## Not done

`relay.json` has not run at its full size, and the relay has not run on 90 brokers with idle cores. It shares a loop with a third of the broker's own sessions, whose flushes may delay it.

The threshold of 8 sources is a guess: the client cannot see how many workers its sources have. A real network card makes writes much cheaper, so direct reads may win there. `relayMode` allows the comparison.
