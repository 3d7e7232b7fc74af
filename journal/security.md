# Security

## Rights name topics, but frames name IDs

A produce frame has a topic ID and a subscription a stream ID. Stream IDs are consecutive numbers, so
checking only route lookups would protect nothing. These options were compared by design, not built:

| Option | Why not |
|---|---|
| The name in each stream's descriptor | Closed streams on existing disks have none. |
| A ticket signed by the coordinator | Needs a shared key, and an expiry to revoke it. |
| Hold a connection's frames during a lookup | One unavailable shard would stall the connection's other topics. |

Instead, a broker fetches a topic's name when its first stream arrives, and caches it; IDs are never
reused. A forbidden topic, or one whose name has not arrived, looks absent: records are rejected and
subscriptions redirected. The client already answers both by asking for routes, and that request
names the missing right. The data path thus got no new frame or outcome.

A connection's rights are fixed, and a change closes it. Otherwise a record could be refused, the
next one stored under a new right, and the first stored after it by a retry.

Producer IDs were [at first](bugs/services-share-producer-ids.md) not scoped by token. That would stop one producer from using up another's sequences,
but a repeat after turning on security, or after renaming a token, would be stored twice.

## Peers

Any certificate from the CA counts as a broker. The acceptor thread runs the TLS handshake and reads
HELLO, so an unauthenticated connection never reaches a serving loop. Tokens require TLS, because a
plaintext client could declare itself a peer.

## A byte limit per client

The queue limit of 512 KiB per connection let about 1,000 stalled consumers fill a default broker's
direct memory. Refusing the connection that crosses a per-client limit would hit a healthy one, so the
broker closes the one whose buffers have been unchanged for longest. The accounting takes a lock only
when a read ends inside a frame or a write is incomplete.

## Bursts of handshakes

One process created 5,000 consumers at once against one broker, on a 32-core machine with a load
average above 40. The times run until each consumer had a record. Plaintext took 3.6 s on JDK 17.

| Handshake limit per address | Client abandons a handshake after | BoringSSL client | JDK 17 client |
|---|---|---|---|
| 1,024 | 0.75 s | 9.5 s | 20.7 s |
| 1,024 | 4.5 s | 10.5 s | 23.0 s |
| 8,192 | 4.5 s | 4.6 s; 2.7 and 3.6 s on a warm broker | 20.6 s |
| 8,192 | 0.75 s | 4.0 and 4.4 s on that broker | |

The first guess, the client's timeout, gained nothing by itself: the broker's refusals were the cause.
The default is now 4,096. The JDK 17 client used 77 s of CPU, 15 ms per connection; the broker's
acceptor thread used 0.8 ms. The broker's resident size was 360 MB in plaintext, and 560 to 750 MB with TLS.

## The cost of TLS

[The figures](runs/features.md#what-tls-costs) miss the fan-out target. The same alternating series ran the
commit before security in plaintext: 124, 131 and 125 broker CPU seconds with a p99 of 18, 17 and 13 ms, against
133, 127 and 122 s and 27, 15 and 13 ms after it. The plaintext path is therefore not measurably slower.
The virtual CPUs waited 138, 28 and 97 s for the host in the three pairs of plaintext and TLS runs.

Two TLS runs exited with one violation each, at the shortened drain timeout of 6 s, and its kind was not recorded. The
same command on a busy machine (load average 38) reproduced it: `FAILED: 1 violations {NOT_DRAINED=1}`, with workers 28 s
behind and still catching up. With a drain timeout of 170 s, the next run drained in 55 s, and checked 813,295,200
deliveries (600 x 1,355,492 records) with no violation. The summary had always named the kinds; a test now checks that.
A local TLS run with 200 services fell 62 s behind, drained within the default timeout, and had no violation.

In that local run, `SslHandler.wrap` took 685 of the delivery threads' 3,602 profile samples, about as many as the socket
writes. Two thirds of it was inside BoringSSL, and 259 samples were AES-GCM itself. Tuning Netty's side
can thus gain at most 6% of those threads, so it was not tried. The likely reason that overload lasts is that a
lagging consumer shares no frame with others, and reads from disk after 6 s; that is not confirmed.

Not measured: the JDK's provider on a broker, a JIT warm-up of the TLS path, and kernel TLS.
