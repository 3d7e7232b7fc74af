# Paths by progress, and a backoff for refused connections

## A slow path

**Problem.** A producer sent 4 Mbit/s to a leader over a path of 1 Mbit/s. It stayed there until about 5,000 sends had timed out, although it would have left a dead path within a second.

A backlog alone is no reason to move. If the leader is the limit, thousands of clients would reconnect and resend at the worst time. The client must tell the path's delay from the leader's.

| Option | Outcome |
|---|---|
| Try another path, and compare the rates | Every client of an overloaded leader would try. |
| Acknowledgements state the count of received records, and the client takes the age of the first missing one | Built first, and it passed the simulator's tests. A real producer had one large request in flight at a time, so nothing was missing, and it moved only after 60 s. |
| **Acknowledgements state the request's residence time at the leader** | Chosen. The rest of the delay is transit. Only requests that state a backlog are timed. |

`SlowPathDetector` needs two seconds with a backlog, in which transit averages 50 ms and exceeds residence. Another busy path of the client, if there is one, and then a probe must each be twice as fast.
A probe is small, so it passes a saturated link with fair queueing at once. A client with one leader therefore cannot know that all paths are slow. Its useless moves get four times rarer each.

**Result.** On three real brokers, with 750 records/s of 2,000 B, no send failed. The limited leader stored 4,092, 2,793, 5,007, 3,813, 3,835 and 3,765 records in successive 15 s, against about 900 before (one run, on a busy machine).
The dip is the client's trial of its first path after 16 s.

## Refused connections

**Problem.** While a cluster was down, each client tried each broker about 10 times per second. Every call had its own backoff of at most 100 ms, and none belonged to an address.

`ConnectBackoff` sits below all of them, and repeats the last refusal without a packet. Doubling would lengthen a failover, so the interval is a tenth of the outage beyond 2 s, up to 1.25 s.
One broker's return ends the backoff of all, so that a cluster's restart is not delayed by it. A silent address has no backoff, since each attempt already takes a timeout.

| Attempts per second, client and broker, after 20 s; one run each with 20 clients | All brokers down | One is back, without a quorum |
|---|---|---|
| cc5502be | 8 to 11 | 1.5 to 1.9 |
| The backoff, and control links that are kept during an outage | 0.77 | 1.11 |
| Also forwarding links that are kept for 5 s after a refused channel | 0.76 | 0.77 |

## Kafka and HTTP clients after a restart

**Problem.** These clients stayed with a broker for as long as it worked. A restarted or added broker thus got none of them, and a rolling restart left the last broker without any.

| Option for Kafka | Outcome, by reasoning |
|---|---|
| Name a random leader in each Metadata response | Every refresh would move the producer. |
| Hash the client ID and address | Default client IDs are equal, and so are the addresses behind one NAT. |
| **Rendezvous hashing of the producer ID** | Chosen. All listeners agree without state, and a change of the brokers moves only their share. |

A listener cannot tell whether the producer reaches its preferred broker. It therefore names itself if the same connection asks again within 35 s. A producer that refreshes more often alternates between its connections, as it did before.
Producers without exact retries are not moved, because a batch at the old broker could be overtaken.

The Python and TypeScript clients have a random order of URLs. After a failover, they ask `/readyz` of the first one every 30 s in the background, and return. Their URLs are fixed, so they do not find added brokers.
