# Concurrent creations exceeded the limit on ranges

**Found by** a model that reproduced the known limit K29: `interfaces/concurrent-large-creations`.

**How it showed.** Five brokers accepted four topics of 340,000 ranges each, against a limit of 349,525 in all. None halted within 30 s.

**Cause.** Coordinators on different brokers did not see each other's uncommitted creations. Nor did a coordinator see the shards that only other members of its shard hold.

**Fix.** For a topic of more than 4,096 ranges, or of more than an eighth of the free ones, `RangeReservation` reserves the ranges in memory. It then asks each shard that has a member in common with its own for its ranges
and reservations, and adds them up per member. Since each reserves before it reads, one of two concurrent creations sees the other. A conflict with a reservation gives `UNAVAILABLE`, which the client retries.
A reservation in the registry was rejected, because it would need an expiry and a change of a stored format. Creation by paced splits would have returned a topic without the requested ranges.

**Tests.** `HeapBudgetTest`: `largeCreationYieldsToTheReservationOfAnotherCoordinator` and the three after it. The case passed, with one topic created and eleven refused.

**Cost.** A large creation takes one more round trip, and waits while one of those shards is unavailable.

**Small topics.** Concurrent small creations still exceeded the limit on topics slightly (2,350 of 2,340 in `topic-budgets.md`; Q40). A broker's unapplied creations now take at most a sixteenth of the free topics, and further ones get `UNAVAILABLE`.
For the last 16, a creation reserves its topic and asks the other shards, like a large one, but ignores those that are unavailable. The tests are `HeapBudgetTest#concurrentCreationsOfTwoCoordinatorsStayWithinTheLimitOnTopics`
and `#unavailableShardDoesNotBlockASmallCreationNearTheLimitOnTopics`. Coordinators of release 0.3.0 report no reserved topics. Near the limit, bursts of creations take longer.

**What remains.** In a cluster of more than five brokers,
a broker can hold more than the limit if it is in a set of shards that no coordinator's broker is in. That follows from reading, and was not run.
Two coordinators that are cut off from each other both take the last free topic. `HeapBudgetTest#coordinatorsThatAreCutOffFromEachOtherStayWithinTheLimitOnTopics` shows it, and is expected to fail.

## Forced operations on a full budget

A lead said that a forced handoff at the topic limit, or a forced split whose ranges new topics have taken, waits forever. Both are abandoned after six Prepare timeouts, and the call fails.
`forcedHandoffOnAFullBudgetEndsWithAnError` and `forcedSplitWhoseRangesWereTakenEndsWithAnError` pass without a change. The message names a lack of suitable ranges or brokers, and not the heap.
