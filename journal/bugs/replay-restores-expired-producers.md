# New producers were refused after the faults had ended (K21)

**Found by** the simulator, seed 13015726 at commit 33a35803. An independent model tester found the second cause.

**How it showed.** Five seconds after the last fault, new producers got `TOO_MANY_PRODUCERS`, although the leader held 343 of 2,000 IDs.

**Cause.** A replay of the seed with added output showed it. A follower had lost its producer state to damage, and rebuilt it from the retained blocks. That restored
1,800 automatic producers which had expired long before. It then imported the floor above them, but kept the rows until its next periodic sweep, and told its leaders
that the topic was full. With a long retention, such a replay could restore many times the limit.

The tester saw the same error with 200 topics of equal size. A table shortened its timeout only when it alone was half of the free space, which for 200 tables
is 1/200 before all are full.

**Fix.** A block adds no row for an automatic producer that is already due for removal, and raises the floor instead. A sweep starts at once when an imported floor or a shorter
timeout has moved the expiry. All tables use the timeout of two minutes once the broker or the cluster is at the ID limit.

**Tests.** `AutomaticIdExpiryTest#replayOfOldBlocksRestoresNoExpiredProducer`, `#importedFloorRemovesTheProducersBelowItAtOnce` and
`#smallTablesThatTogetherReachTheLimitKeepAutomaticIdsForTwoMinutes`. The seed draws another run today, so it was not replayed with the fix.

**Cost.** A small topic keeps automatic IDs for two minutes instead of an hour while other topics fill the limit.

## K31: four times the limit

This was settled by reading, without a change of its own. A broker with four times the ID limit imports no more, so ranges that need an import stay closed on it. The cluster's sketch
refuses new IDs at 1.5 times the limit, and handoffs stop at three times. Two ways led past those limits: the replay above, and
[a restart that restored expired named producers](restart-reads-state-logs-into-heap.md). Both are closed. Brokers with unequal heaps, or a partition that hides the other
sketches for long, can still reach it. Refusing is then the only answer that neither stores a retry twice nor exhausts the heap.

One topic's IDs get another refused only at twice the limit, or when the other topic is itself larger than the free space. The client manual states both limits.
