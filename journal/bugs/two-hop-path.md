# A producer does not find a leader that is two hops away

**Found by** a model that read the code and [partial-partitions.md](../partial-partitions.md) (known bug K33). **Open** for two hops. The slow search for a single hop is fixed.

**How it shows.** A producer is cut from all three replicas of a stream, and its leader is cut from every broker but its followers, one of which is the coordinator. The stream is healthy, so
nothing moves it, and the sends wait until the partition heals. `SparsePathTest` shows that, and is expected to fail.
With the coordinator on another broker, the send succeeded within the test's 30 s.

**Cause.** A forwarder connects only directly to the leader.

**Not attempted.** A second hop needs a routing decision in the forwarder. A12 promises a path through one other broker, and W24 excludes two.

## The only useful forwarder

The producer tried forwarders one at a time, at 1.75 s each. From about 35 brokers, the one path that A12 promises could therefore take longer than the send timeout.

**Fix.** After 2 s of unanswered handshakes that include a forwarder, `ForwarderSearch` probes 16 brokers per 1.75 s, and the next connection goes through the first that reaches the leader. A probe has its own client ID, and carries no record.

**Test.** `FallbackPathTest.producerFindsTheOnlyUsefulForwarderAmongManyBrokers`, on 30 brokers. Six seeds took 4 to 38 s before, and take 3.6 to 5.4 s. A first version of the test passed without the fix, because its coordinator was no follower and recovered the stream.

**Cost.** While a leader is silent and not replaced, each of its clients opens up to 16 links per 1.75 s. By calculation, the search takes up to 14 s on 90 brokers, and still exceeds the send timeout above about 500.
