# Partial partitions and successive rack faults

## Problem

On VMs, two partitions stalled records for their whole 20 s ([audit.md](audit.md)). The random campaign
could not see this: it sets no failover deadline during a partial partition, or within 15 s of an earlier
fault. A sweep of scripted cuts reproduced both: 9 brokers, about 9 streams, 100 records/s, a 20 s cut,
and forced operations in every second seed.

| Cut, 24 seeds each | Seeds over 5 s, before | After | Longest after |
|---|---|---|---|
| A rack from the other brokers, 10 s after another rack returned | 9 | 0 | 3.7 s |
| A broker from five brokers of other racks | 5 | 0 | 2.2 s |
| Two racks from each other | 0 | 0 | 1.0 s |
| A broker receives nothing | 24 | 6 | 19.7 s, for a consumer |
| All clients from one leader | Not run; 10.8 s of a 10 s cut on VMs | 0 | 0.9 s |

## Causes

**Rack spread returned after 11 s, not 5 s.** The preferred coordinator takes its shard back 5 s after its
rack returns, and its own 5 s replacement delay then starts from zero. The delay exists because a dead
replica may return. If all three replicas work there is nothing to wait for, so it is now zero.

The limit of 8 replacements per second was per shard, so the time to restore the spread of one topic grew
with the cluster. It is now per joining broker, one every 125 ms, which also removes the burst at each
second. A stream that is busy with a split is tried again at that interval instead of a second later.

**The coordinator was the broker that was cut.** It kept its Raft majority, and so its shard, but could not
fence a stream such as [0, 3, 6], with 3 and 6 behind the cut. Any other coordinator could have.

**A handoff's new leader reached no source.** It was a follower of the source, so its Prepare needed no copy,
but the cut had kept the last blocks from it. Its own followers had the producer state, and it never
asked them. An Open now lists them as fallback sources. Only the simulator showed this, in 1 seed of 24.

**Clients stayed with brokers of the partitioned rack**, for four refusals of 300 ms each. Consumers waited
up to 4.7 s. A client now changes the broker after one slow refusal, during a call's first 2 s. The
3.7 s that remains is a consumer that prefers the cut rack while handoffs are forced without a break: its replica
there holds each new subscription for 400 ms before it redirects. That is not fixed.

## Options for the coordinator

Only the last was built.

| Option | Verdict |
|---|---|
| Hand the shard to another member when a fence finds no majority | The preferred leader takes it back every 5 s, and no member need reach every stream. A coordinator that sees two replicas as dead does not even start a recovery. |
| Relay every peer frame | Votes would bypass the closing of old connections that I8 relies on, and Raft already tolerates these cuts. |
| Relay only commands, reports, requests and leader hints | Chosen. |

A broker probes for a relay only while its link is down, gossip holds the peer alive, and one of the two
is a Raft group member ([swim.md](swim.md#a-rack-cut-among-1000-real-brokers)). SWIM suspects a
broker that has really failed, so a rack loss causes no search.

## Options for a client that is cut from a leader

Moving the leadership would let one client's network move every other client, and two clients with
opposite cuts would move it back and forth. So another broker copies the connection's frames instead. It
passes on the client's own handshake, so send order, deduplication and rights need nothing new. The
relayed connection opens only when the leader has accepted it; otherwise records would wait on it for
another silence timeout after a real failure. Consumers need no relay, since any replica serves them.

## A broker that receives nothing

With packet loss this costs 1.07 s on VMs, presumably because TCP stops the unacknowledged heartbeats. The
simulated network keeps delivering them, as a proxy would. A broker whose leaders are all stalled now closes
produce connections that have been idle for 1 s. A timeout for unanswered requests in the client would also
cover subscriptions, but a large request on a slow link would never complete, so it was not built.

## The same useless forwarder, six times

Two simulator seeds missed the 10 s failover deadline. A broker joined while another was isolated, and could reach it, so the isolated
broker led a stream that only the new one could forward to. The producer drew each fallback forwarder at random, and an attempt takes 1.75 s.
It now tries each known broker once before it repeats one (`FallbackPathTest`). With one usable forwarder, the wait still grows with the cluster.
