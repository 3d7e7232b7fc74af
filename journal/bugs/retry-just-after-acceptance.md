# The retry of a lost record got DUPLICATE just after the acceptance

The [loss runs](../loss-simulation.md) found this: seeds 30030036 and 30030132, which replay at commit `bc465fe6`.

**How it showed.** All replicas of a closed stream were lost, while its keys served on a later stream. A producer resent a lost record 0.2 s after the
last `declare-lost --accept-data-loss` had returned. It got `DUPLICATE`, and the record was never stored, against U2 and U9.

**Cause.** The command returned once two brokers had stored the declaration. The coordinator searches for copies and truncates the stream only after that, and then recovers
the owners of its keys, which changes their producer scope. Until that recovery, the leader answers from rows that list the lost records. A shard that has
lost its majority has the same window until its reconciliation.

**Fix.** With the flag, the command returns only once the acceptance is applied (`AcceptanceWait`). Each coordinator's health report says which declarations it knows, and
whether a recovery or truncation is pending that awaits no disk. A shard without a coordinator counts as pending, unless some group awaits another broker. An
earlier command of several thus returns at once. After 20 s, the command fails with `TIMEOUT`, and the acceptance stays in force. That
failure has a status code of its own, since a client repeats `UNAVAILABLE`, and a repeated declaration can retire a second disk. The client now keeps the call's
connection open until the response. It used to close that connection a few seconds after any other call on it had timed out.

**Rejected.** A leader could refuse duplicates once it hears of an acceptance. It does not know which closed streams its rows came from, so every
topic of the cluster would wait. It would also still answer wrongly until the declaration had reached it.

**Test.** `DestroyedCopiesTest#retryIsStoredAsSoonAsTheLastAcceptanceHasReturned` gets `DUPLICATE` at `b338c3d7`.
`MetadataRebuildTest#acceptanceTimesOutWhileTheRebuildIsBlocked` covers the wait for a shard. A retry just after the loss of a shard's majority was stored without the fix too, so that window is known only from reading.

**Cost.** The last command takes as long as the truncation or the shard's rebuild. It does not wait for the rebuild of producer rows, during which sends wait anyway.
An unrelated recovery that is stuck without an awaited disk makes it fail with `TIMEOUT`.

**A lead that was wrong.** The recovery can close a stream on the replies of its two followers, so a partition can hide the fence from the leader. That leader still answers no `DUPLICATE`, because a duplicate
waits for a commit, which the fenced followers refuse. `DestroyedCopiesTest#leaderThatMissedTheAcceptanceDoesNotAnswerDuplicateForALostRecord` passes without a change. With `mutations/duplicate-needs-commit.patch`, two of its three seeds get `DUPLICATE`.
