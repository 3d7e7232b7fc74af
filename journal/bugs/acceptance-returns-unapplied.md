# The last acceptance succeeded although the loss was not applied

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

An independent model tester found this on real processes. It was a gap in [the wait of the command](retry-just-after-acceptance.md).
**The command and the status are fixed. A resend that ignores them can still get `DUPLICATE`.**

**How it showed.** A closed stream lost its three disks while an unrelated broker was down. Each command of `commandsIfLost` exited with 0.
100 resent records then got `DUPLICATE` and were never stored, against U2 and U9. A coordinator that failed during the last command had the same effect.

**Cause.** A truncation [searches every broker](intact-unlisted-copy-lost.md) for another copy. Health named a stopped broker for that search only after the last declaration.
The command took every wait for a disk to mean that another command would follow. A failed coordinator is such a stopped broker too.

**Fix.**

- A coordinator reports the stopped brokers that a truncation awaits only for its search (`LossProgress`). The command then keeps waiting, and fails after 20 s with `TIMEOUT` and their IDs.
  It does not wait if the operator knows that another command is due. That is so if health awaits each of those brokers as a replica or a Raft voter, or if the declared broker was itself awaited only for a search.
- A successful command returns and prints the brokers that are still awaited, with a warning not to resend.
- The `error` of a `history` row names the stopped brokers from the start. They join `commandsIfLost` only once no listed disk can return, because
  the command would retire a healthy disk that the return of any replica makes irrelevant. The row no longer lists a disk whose loss is accepted.
- `DATA_LOST` and `topic describe` used to show a loss as soon as it was committed, while its keys still had their old leader. They now wait for the recovery that replaces it, so a resend after any
  visible loss is safe. Meanwhile `Locate` names the lost run's stream, which no replica serves. Failing the whole request would have stopped the consumer's other keys.

**Tests.** In `DestroyedCopiesTest`: `retryIsStoredAsSoonAsTheLossIsReported`, `lastAcceptanceFailsWhileAnUnrelatedBrokerIsDown`, `earlierAcceptancesNameTheReplicasThatAreStillAwaited` and `acceptanceOutlastsAChangeOfCoordinator`.

**Cost.** If the stopped broker is destroyed too, and nothing else awaits it, the command for the last replica fails after 20 s. The command for that broker then ends the wait.

## What remains

- Until the loss is applied, a leader answers from producer rows that list the lost records. `DestroyedCopiesTest#retryIsADuplicateOnlyUntilTheAcceptanceHasSucceeded` is expected to fail.
  A fix would have to tell the leaders of the affected keys to hold such retries. A truncation without the search would give up records that a stopped broker holds.
- While a shard without its majority awaits any stopped broker, the command succeeds with the warning. Failing there was tried. A shard without a leader cannot tell an unrelated broker from a destroyed replica of its
  streams, so a plain loop over the destroyed brokers failed halfway, in 27 runs of `MetadataRebuildTest`. The risk is also smaller, because only an already connected producer can send without the shard.
