# The checks of a restore exhausted the heap of a small cluster

An independent model tester found this on real processes. It was never released.

**How it showed.** One broker with 512 MiB ended with `OutOfMemoryError` while it restored 16 shards with 45 MB of unarchived records each.

**Cause.** Each shard read eight whole objects at a time, in no budget.

**Fix.** The checks of all shards on a broker share a `ReadBudget` of 16 objects of that broker's own size, which is at most 64 MiB.

**Test.** `ExtentChecksTest#shardsOfOneBrokerShareABudget`.

**Cost.** A broker that coordinates more than two shards reads fewer objects at once, so a restore from a distant store can take longer.
