# One token could use up a topic's producer IDs

**Found by** an independent model tester, by reading, as the same mistake as in [groups](one-token-uses-up-all-groups.md).

**How it showed.** A service makes up a million named producer IDs within a week. New producers of every other token on that topic then got `TOO_MANY_PRODUCERS`.

**Cause.** The limit was per broker and topic, and a row of the producer table has no owner.

**Fix.** Each broker counts the new IDs that its leaders have admitted per token name (`ProducerOwners`). The count decays as the IDs expire: over 7 days for named ones, and over two minutes for automatic ones.
A full topic still admits an ID of a token whose count is below an eighth of the free space, divided among the brokers. The free space ends at the second limit, so the reserve shrinks as it is used, and no token can take all of it.
It is closed while the table could not double in the heap of the leader or of a follower.

An owner in each row was rejected: it would change the producer log, the pages between brokers and the backup, and a namespace encrypts the whole ID, so existing rows could not get one.

**Tests.** `QuotaTest.tokenThatFillsATopicWithProducerIdsLeavesRoomForAnother`, which was expected to fail, `tokenGetsOnlyItsShareOfTheReserveOfProducerIds`, `ProducerOwnersTest` and `FreeHeapProducerBudgetTest`.

**Cost and limits.** A follower's heartbeat has one more flag, which is set only while its heap is exhausted. No stored format changes, and a cluster without tokens behaves as before.
After a restart, or when its keys move to a broker that has not led them, the large token gets one more share. A leader of release 0.3.0 has no reserve.
A client that falsely reports acknowledged sequences still passes the first limit, as the IDs of moved keys must. The project's clients do not do that.
`FalseSequenceReportTest#tokenThatReportsAnUnsentSequenceLeavesRoomForAnother` shows that such a client takes the reserve too, and is expected to fail.
