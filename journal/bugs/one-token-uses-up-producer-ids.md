# One token can use up a topic's producer IDs (open)

An independent model tester found this by reading, as the same mistake as in [groups](one-token-uses-up-all-groups.md). No fix was built.

**How it shows.** A service makes up a million named producer IDs within a week. New producers of every other token on that topic then get `TOO_MANY_PRODUCERS`. Existing producers and smaller topics continue.

**Cause.** The limit is per broker and topic, and a row of the producer table has no owner.

**What a fix needs.** The reserve of the groups does not carry over, because a namespace encrypts the whole ID, so no broker can count a token's rows after a restart or a handoff.
Either each row and snapshot gets an owner, or a leader admits new IDs between the first and the second limit at a low rate per token.

**Test.** `QuotaTest.tokenThatFillsATopicWithProducerIdsLeavesRoomForAnother` is expected to fail.
