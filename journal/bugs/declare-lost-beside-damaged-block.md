# `declare-lost` without the flag retired the last intact copy of a damaged block

An independent model tester found this while rechecking [the proof for unknown streams](declare-lost-with-unknown-streams.md). A shard had no coordinator, one broker was missing, and the only other copy of a record had a damaged block. The command succeeded.

## Cause

A coordinator knows of the damaged copies of its streams, and demands the flag. Without one, the command relies on `Sender.disk_intact`, which covered only rollbacks and salvages of the whole disk.

## Fix

A broker calls its disk intact only once it has loaded its copies, and while none has unrepaired damage (`ReplicaStore.areCopiesIntact`). The status and the command read the same field.

## Test

`LossAdviceTest#missingBrokerNeedsTheFlagBesideADamagedBlockWhileTheShardsWait` fails without the fix.

## Cost

One pass over the loaded copies per tick. Any damaged copy demands the flag while a shard has no coordinator, even if the missing broker has no copy of that stream.

## What remains

Damage that no read and no scrub has found is unknown to every check, with or without a coordinator. No check can exclude it: a block can be damaged just after any read, and before the repair has copied it.
A read of every disk before each declaration would only shorten that window, and would delay the repair by as long. The declaration also states that the disk will never return, so a refusal would save nothing that the operator has not written off.
The damage is never given up silently. `LossAdviceTest#damageThatIsFoundAfterADeclarationNeedsItsOwnAcceptance` shows that limit.
