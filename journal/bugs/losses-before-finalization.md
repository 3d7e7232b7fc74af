# Three fixes for losses and restores wait for the finalization

**Found by** independent model testers, on release 0.3.0.

**How it shows.** At feature version 0.3, an acceptance [ignores the backup](accepted-loss-ignores-backup.md), a new coordinator [forgets archive damage](archive-damage-forgotten.md),
and the span of a restore of whole machines [omits lost records](machine-restore-hides-span.md).

**Cause.** The first fix needs a command that brokers of 0.3.0 ignore. The second needs a Raft change on which they halt, and the third changes how an entry applies, so their metadata would diverge.

**Attempt.** No code was written. The first could run as soon as every remaining broker has release 0.4.0, but the operator can then finalize, which enables all three.
Waiting for the finalization instead would leave keys unavailable for good in a cluster that must roll back.

**Test.** `BackedUpLossTest#backedUpRecordsAreKeptBeforeTheFinalization` is expected to fail. The other two parts have no such test.

**Since 0.5.0.** Release 0.5.0 never runs below feature version 0.4, so this bug and its test are gone.
