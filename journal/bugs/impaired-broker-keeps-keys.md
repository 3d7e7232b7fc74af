# A broker that could not serve clients kept its keys

Independent model testers found four triggers: an expired certificate (`reports/04`), a wrong MTU (`writes/09`), an old tokens file
(`interfaces/09`), and an inbound link of 1 Mbit/s.

**How it showed.** Every send to that broker's keys failed with `TIMEOUT`, for as long as the fault lasted. Health was `ok`.

**Cause.** All evidence of a leader's health was small frames on old connections between brokers. A client needs a new connection, large
frames toward the leader, and its token.

**Fix.** Brokers now do to each other what a client does. Every 5 s, each opens a connection to the next two live brokers by ID, and
sends 12 KiB. If that fails or is slow, it sends 1 MiB with a timeout of about 2 s, and gossips a second failure in a row. The gossip also
carries a hash of the tokens. A broker is *impaired* if both of its checkers report it, if a majority has had other tokens for 5 s, or if
a consumer's read has hung for 10 s. Health then names it and the cause. It also sets the flag of a graceful stop, whose existing
code moves its streams and Raft leaderships, unless half of the live brokers are impaired.

**Options not taken.**

- Reports from clients or forwarders. One client could force recoveries, and on the slow link no request fails, so there is nothing to report.
- Counting the broker as dead. That would give up a replica that still stores records, and a fault of all brokers would stop the cluster.
- Sending 1 MiB in every check, which would take 3 Mbit/s per broker.

**Wrong guesses.** The timeout first grew with the same check's handshake, to allow for distant brokers. Congestion inflates that too,
and the slow link kept its keys for 46 s. It now grows with the shortest handshake that was seen.

The first test expected that a fault of all brokers moves no keys. Their verdicts are seconds apart, so the first
broker drains briefly. The test now checks that none drains once all are impaired.

**Tests.** `ImpairedBrokerTest`, and `ImpairmentDetectorTest` for tokens and reads.

**Cost.** Each broker sends 5 KB/s and opens a connection every 2.5 s. Keys move 10 to 20 s after such a fault begins. A tokens file that
takes more than 5 s to reach all brokers causes handoffs, and health is not `ok` meanwhile.

**What remains.** A link that passes 4 Mbit/s, but less than the load, counts as [overload](saturated-link-counts-as-impaired.md). A fault that affects only the clients' network, such as a
certificate that brokers trust and clients do not, leaves no evidence among brokers. The checks need three live brokers.

## Sends that stayed on the slow link

In one of three runs with the slow link, the keys moved after 21 s, but about half of the sends then stayed unacknowledged for the remaining 50 s.
Three more runs did not repeat that in full. In one, most sends were acknowledged 40 s after the fault began, and the rest 15 s later.

**Cause,** from reading and from the simulator. A producer learned of a move only from a rejection, and a broker rejects one interval when a record of that interval reaches it.
The old leader is now a follower, whose replication fills the link, so few records do. Each byte that arrives keeps the connection from timing out.

**Fix.** A producer whose connection holds a record for 3 s looks up the topic's routes, and repeats that every 3 s. If two lookups in a row
name another leader for the same record, it replaces the connection (`OutdatedRouteDetector`). One lookup would also replace the connections of an
overloaded broker whose rejection is merely queued, and resend their whole windows.

**Test.** `SlowLinkTest.producerLeavesASlowLinkOnceItsKeysHaveMoved`. In one run on real processes with the fix, the longest delay was 15 s.

**Cost.** One lookup per topic and 3 s for each connection that is that far behind.

## Resumed TLS sessions (lead L16)

`reports/04` showed that an expired certificate was accepted for up to 300 s, the lifetime of a cached TLS session. That would also have
delayed the checks. Sessions now last 1 s, and a listener checks the expiry of a peer's certificate itself, since a resumed handshake
does not. Each new connection thus costs a full handshake. `ExpiredPeerCertificateTest` tests the listener's check, but not the lifetime of sessions.
