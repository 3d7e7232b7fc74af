# A producer did not find a leader that is two hops away

**Found by** a model that read the code and [partial-partitions.md](../partial-partitions.md) (known bug K33). It is Q28 in the list of 0.3.0.

**How it shows.** A producer is cut from all three replicas of a stream, and its leader is cut from every broker but its followers, one of which is the coordinator. The stream is healthy, so
nothing moves it, and the sends wait until the partition heals. `SparsePathTest` shows that, and was expected to fail.
With the coordinator on another broker, the send succeeded within the test's 30 s.

**Cause.** A forwarder connected only directly to the leader.

**Fix.** If a forwarder's handshake with a live leader has been silent for 750 ms, it sends the channels of a client's search through a random other broker, the *relay* (`RelaySelector`). The relay connects directly, so a channel has at most two forwarders.
The forwarder keeps a relay whose channel has opened for 2 s, so that a client's connection follows its probe. A broker of 0.3.0 is never a relay.

**Cost.** A forwarder opens links to random brokers while clients search for a live leader that does not answer it.

**Failed attempt.** At first any channel could be relayed. A client with a working direct connection then returned to its forwarder, and used three hops (`ForwarderFailureTest`).

**What remains.** The relay is a guess, so the search takes longer if few of many brokers reach the leader. A link that is refused instead of silent gets no relay, and no path with three forwarders is found.

## A long round trip

The connecting side had 10 s for TCP, TLS and HELLO together, so a round trip of 5 s, or of 3.3 s with TLS, failed every connection. Each step now has 10 s. The accepting side waits for at most one round trip, and is unchanged.
`SlowHandshakeTest` shows it without TLS. Whether all other timeouts tolerate such a path was not tested on real processes.

## The only useful forwarder

The producer tried forwarders one at a time, at 1.75 s each. From about 35 brokers, the one path that A12 promises could therefore take longer than the send timeout.

**Fix.** After 2 s of unanswered handshakes that include a forwarder, `ForwarderSearch` probes 16 brokers per 1.75 s, and the next connection goes through the first that reaches the leader. A probe has its own client ID, and carries no record.

**Test.** `FallbackPathTest.producerFindsTheOnlyUsefulForwarderAmongManyBrokers`, on 30 brokers. Six seeds took 4 to 38 s before, and take 3.6 to 5.4 s. A first version of the test passed without the fix, because its coordinator was no follower and recovered the stream.

**Cost.** While a leader is silent and not replaced, each of its clients opens up to 16 links per 1.75 s. By calculation, the search takes up to 14 s on 90 brokers, and still exceeds the send timeout above about 500.
