# `declare-lost` without the flag retired the only copies while the shards waited

An independent model tester found this (`upgrade/03`). After a power loss, two of five brokers returned late. The status proposed commands without `--accept-data-loss`, both succeeded, and 100 of 200 acknowledged records were gone.

## Cause

The command refused only if a finding needed a data loss. A shard without a coordinator reports its own wait, which is lossless with three of five members, and none of its streams. An unknown state thus counted as safe.

## Fix

While any topic shard is `METADATA_UNAVAILABLE`, `LossProof` must show that no other broker can lack a write: each answers a probe on a new connection, has no earlier or lost disk, and says in that answer that its disk
was never rolled back or salvaged (`Sender.disk_intact`). A broker of 0.3.0 does not say that, so it counts as a suspect. The status, the logs and the metrics apply the same rule, and then propose the flag (`DiskWait.unproven_broker_ids`).

The first version gossiped that flag. A broker on a new disk gets no gossip before it is registered, so it demanded the flag for its own earlier disk (`OldDiskTest`).

Refusing whenever a shard is unknown would have been simpler. But the commonest use of the command is a power loss after which one broker stays away, and that provably loses nothing.

`needs_data_loss` is not reused for the advice, because it also makes an acceptance cover the damage of a running process.

## Test

`LossAdviceTest#twoMissingBrokersNeedTheFlagWhileTheShardsWait` and `#missingBrokerNeedsTheFlagBesideARolledBackOneWhileTheShardsWait` fail without the fix. `#onlyFailureNeedsNoFlagWhileTheShardsWait` guards the other side.
`LossDemandChecker` accepts the new refusal only if another broker is down, may be silent, or has ever lost data. For the same reason, the operator of the broker's `RandomFaultTest` now passes the flag
if an earlier round has damaged another disk, and no group needs a loss. Every acknowledged write must still survive.

## Cost

Only the shard knows that an old failure was repaired. A cluster that has ever replaced, restored or removed a disk therefore needs the flag while a shard has no coordinator, even if nothing is lost.
The command then takes one more probe round, and opens a connection to each broker. The command line of 0.3.0 still proposes the command without the flag, which the brokers refuse.
