# `produce` hung if its topic was deleted while lines were spilled

**Found by** an independent model tester. The fix of [blocked keys](produce-blocks-available-keys.md) introduced it.

**Cause.** A deleted topic gets no further tick, so its set of unavailable keys stayed as it was. The spilled lines of those keys were neither sent nor timed out.

**Fix.** `TopicSender.terminate` empties the set. The lines are then sent, and fail with `TOPIC_NOT_FOUND`.

**Test.** `KeyAvailabilityTest.deletedTopicHasNoUnavailableKeys`.

**Cost.** None.
