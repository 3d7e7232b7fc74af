# A creation was refused because of its own reservation

**Found by** an independent model tester, who saw it once, and read the rest.

**How it showed.** With one free topic, one of three concurrent creations of one name got `RESOURCE_EXHAUSTED` instead of `TOPIC_ALREADY_EXISTS`. A retry could get that error although its original then created the topic.

**Cause.** A creation that waited in `RangeReservation` counted against the limit, but later requests for its name did not know of it.

**Fix.** They wait for that reservation, and then start again. Near the limit, a small creation also gets `UNAVAILABLE` if a shard has a known coordinator that fails to list its topics, since that one may be creating topics.

**Tests.** `HeapBudgetTest#creationsOfAReservedNameWaitForItsReservation` and `#smallCreationNearTheLimitOnTopicsNeedsTheAnswerOfEachKnownCoordinator`.

**Cost and limit.** One of the last 16 topics waits until such a coordinator answers or is known to be gone. A shard without a known coordinator is still ignored, because an unavailable shard must not block small creations.
If it is only cut off, both sides can use the same free topics.
