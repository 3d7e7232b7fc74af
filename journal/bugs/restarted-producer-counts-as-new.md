# At the ID limit, a restarted named producer counted as new (L27)

**Found by** an independent model tester, as a lead. A test on six data planes confirmed it.

**How it showed.** A producer that the cluster knew got `TOO_MANY_PRODUCERS` after its process had restarted, for keys on brokers that had none of its records.

**Cause.** A broker took a producer for established only if its client had seen an acknowledgement. A new process has seen none.

**Fix.** Before a leader refuses an unknown named ID as new, it holds the producer's records and [looks the ID up](gapless-sequences-forgotten.md) on the topic's other
leaders (`UnknownProducers`). Later records of that producer wait behind the held ones, which keeps their order.

**Test.** `RowReconciliationTest#restartedProducerContinuesOnBrokersAtTheIdLimit`.

**Cost.** At the limit, the refusal of a new named ID takes up to 100 ms longer, and each leader asks all brokers up to ten times a second. Beyond 4,096 unknown IDs per
topic and lookup, or while the only leaders that know the ID are down, the producer is still refused.

The other half of L27 is [a consumer on a lagging follower](consumer-stays-on-lagging-follower.md).
