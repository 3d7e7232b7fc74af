# A producer does not find a leader that is two hops away

**Found by** a model that read the code and [partial-partitions.md](partial-partitions.md) (known bug K33). **Open.**

**How it shows.** A producer is cut from all three replicas of a stream, and its leader is cut from every broker but its followers, one of which is the coordinator. The stream is healthy, so
nothing moves it, and the sends wait until the partition heals. `SparsePathTest` shows that, and is expected to fail.
With the coordinator on another broker, the send succeeded within the test's 30 s.

**Cause.** A forwarder connects only directly to the leader. The producer also tries forwarders one at a time, so finding the only useful one
takes up to 1.75 s per broker.

**Not attempted.** A second hop needs a routing decision in the forwarder. Trying several forwarders at once needs several channels to one leader, of which only one may carry records.
