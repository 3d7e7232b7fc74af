# A drain published with the rights of another token of the same name

**Found by** reading the code. It was known issue S3.

**How it showed.** A modified client committed outputs for a topic that only another token of its name may produce to, and a broker published them.

**Cause.** Only the client checked the right. The drain acts as the token's name, so that it survives a rotation.

**Fix.** Each heartbeat with an outbox lists the topics of its unpublished outputs. The broker requires the produce right on each, Raft stores the list, and the drain publishes to no other topic. The lists count toward the heap limit of groups.
A worker whose heartbeat is refused for that reason leaves with its last accepted commit.

Two options were rejected. With the token's hash in the outbox, a rotation needs a fallback, and revoking the weak token would trigger it. With the rights recorded at the outbox's start, a later revocation would have no effect.

**Test.** `OutboxRightsTest.drainPublishesOnlyToTopicsWhoseRightTheCommitHasProven` and `commitRightAfterARevocationStoresNothing`.
