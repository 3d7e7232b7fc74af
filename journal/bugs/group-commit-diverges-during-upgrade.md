# Members of two releases applied a group's commit differently

**Found by** an independent model tester, by reading `47cddcd1`. No release had the bug.

**How it showed.** A shard can be above its limit of 262,144 cursor steps at feature version 0.3, because an import from the archive and the start of a group after a loss add steps without a check.
Members of 0.3.0 then refuse every commit that leaves it above the limit. Members of 0.4.0 stored one that added no steps, so the group's cursor depended on which member was the coordinator.

**Cause.** The reserve for [small owners](one-token-uses-up-all-groups.md) relaxed `GroupUsage.checkStepCount` at every feature version.

**Fix.** The relaxed rule applies only to commands of feature version 0.4.

**Test.** `GroupShardTest#commitAboveTheLimitOnStepsIsRefusedAsInRelease03UntilTheFinalization`.

**Cost.** Until the finalization, such a shard refuses those commits, as 0.3.0 does.

## The same mistake elsewhere

A model fixer read every change since `1071f3f4` to the code that applies commands of groups and of topics, and found no other.

| Change | Why both releases agree before the finalization |
|---|---|
| Owners, instance IDs, separate keys of joins, remembered slices | The coordinator sets their fields only at feature version 0.4. With owner 0, each limit is the old one. |
| A join's instance ID, a conditional partition count | They come from the request. Clients send them to no broker of 0.3.0, and a broker of 0.4.0 refuses them before the finalization. |
| Archive damage, kept objects, partial losses of an archive, damaged restore points | The coordinator proposes them only at feature version 0.4. |
| Unreported ranges, `RebuildLosses`, the sizes of released streams, an undetected restore | The state machine checks its own feature version. |
| `ProducerIdRemapping.restoreChanges` | At feature version 0.3, the pending changes are removed directly after it, which gives the earlier result. |
