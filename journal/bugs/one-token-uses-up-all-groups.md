# One token could use up the cluster's groups

An independent model tester found this (`rights/07`).

**How it showed.** A service names a new group for each run. After 16,383 of them, every other token's new group got `GROUP_LIMIT_EXCEEDED`.

**Cause.** `GroupUsage` counted per shard, and a group had no owner.

**Fix.** The broker that checks a token adds a hash of its name to each group request, and a group keeps that of its first join. Beyond each limit on groups, workers and cursor entries, a quarter is reserved for owners with less than 1/32 of every limit.
A lower limit per token would have refused programs that stay within the documented limits. The heap budget cannot grow, so its last eighth is the reserve.

**Tests.** `GroupUsageTest`, `QuotaTest.tokenThatFillsAShardWithGroupsLeavesRoomForAnother`, and `cases/rights/one-token-uses-up-all-groups/verify`.

**Cost and limits.** From feature version 0.4, joins and snapshots have eight more bytes per group. A change at a limit scans the shard's groups. A large owner's cursors can use seven eighths of the heap budget.
Eight further token names can together fill the reserve. A group from before the finalization has no owner until its next join.
