# Quotas per token

**The problem.** Six hundred services share the brokers. Admission shares an overload between topics, but nothing bounded one service's replay or bulk load, and no metric named it.

## Design

A broker keeps one time per token name and direction: when its rate will have covered all charged bytes (`TokenTraffic`). A frame is charged after it has passed, so a record that is larger than the burst
still gets through. Its connection then pauses until one second before that time. Pauses end in the order of their charges, so no connection starves.

| Option | Why not |
|---|---|
| Refuse the request | A quota must not fail a client, and released clients know no such answer. |
| Pause the socket, or hold back credit, in `GuardedConnection` | The handlers' heartbeats would report requests as missing, and clients would reconnect. |
| One quota for the cluster | It needs gossip per token, or a share that is wrong for uneven keys. |

These were rejected by reading, and not built. `/metrics` needs no token, so the counters would have shown every topic's and token's name to anybody. They follow the rights of the scrape's token.

## Measurements

One run each on a busy 32-core machine, with TLS, the CLI and random records of 1 KB. The durations include 2 to 3 s for the JVM's start. Limited consumers were stopped after 15 or 22 s. No send failed.

| Brokers | Quota | Produced | Consumed |
|---|---|---|---|
| 1 | None | 200 MB in 7.4 s | 200 MB in 6.3 s |
| 1 | 10 MB/s | 200 MB in 23 s | 187 MB in 22 s |
| 1 | 1 MB/s | 20 MB in 22 s | 18 MB in 22 s |
| 1 | 100 KB/s | 7 MB in 74 s | 1.8 MB in 22 s |
| 3 | 1 MB/s | 20 MB in 10 s | 12 MB in 15 s |
| 3 | 100 KB/s | 28 MB in 100 s | 4.3 MB in 15 s |

On three brokers, one consumer got about three times its quota and the other only once. Its choice of replicas is the likely cause, which was not checked.

**Tests.** `TokenTrafficTest` and `SecureHttpIT#quotasDelayRecordsWhoseBytesTheMetricsCount`. One client has quotas in the simulator's runs with tokens.

## A quota failed sends

The first version left the send timeout running. A Java producer fills its 64 MiB buffer at once, which takes 11 minutes at 100 KB/s, so nine tenths of it timed out.

| Option, compared on paper | Outcome |
|---|---|
| Block `send` once the backlog exceeds what the measured rate passes in time | The first burst is accepted before any rate is known. |
| Never count the time behind other records, as the CLI does | An overload would then have no timeout either. |
| Extend only the records of the paused connection | Records that wait for a route or a probe are on no connection. |
| **The leader announces each pause, and the client's timeout clock stops** | Chosen. It costs nothing per record. A key that is unavailable meanwhile also waits longer. |

The notice is a field of `CREDIT`, which forwarders already copy. The client also sends nothing during the pause: a request that waits 30 s in the socket has an outdated send time, and would be
charged, dropped and sent again. `ForwardedTokensIT` sends 9 s of quota with a timeout of 6 s through the forwarders of nine broker processes, and gets `TIMEOUT` without the notice.
It also shows that a forwarded record has its token's namespace: two tokens store the same IDs and sequences once each, and a rotated token or a direct connection gets `DUPLICATE`. `BacklogTest` has the client's rules.

## What remains

Retransmissions count toward the quota, and a change of path during a pause causes some. The cost of the counters at millions of deliveries per second is not measured.
