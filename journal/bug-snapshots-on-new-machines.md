# Snapshots of running brokers lose records silently on new machines

**This bug is open.** An independent model tester found it. `cases/operator/snapshots-on-new-machines-lose-records-silently` shows it, and is expected to fail.

**How it shows.** Three of four brokers were restored on new machines, from snapshots that were taken while they ran. Later acknowledged
records were gone, with health `ok` and no `DATA_LOST`. On the same machines, their keys wait. Commit ab1abc30 has it too.

**Cause.** On a new machine, `Lineage.classifyLoss` finds no evidence, so `RecoveryRule.decideFromAllDisks` treats the three like a power loss.
Writes to an open stream change no Raft term, so the fourth broker knows nothing later.

**State.** No fix was tried yet. A majority on new machines whose directories end without a clean stop could demand an acceptance, if
some other broker has kept its machine.
