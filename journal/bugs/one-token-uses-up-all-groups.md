# One token can use up the cluster's groups

An independent model tester found this (`rights/07`). It is open, and no fix was built. The case is `cases/rights/one-token-uses-up-all-groups`.

**How it shows.** A service names a new group for each run. After 16,383 of them, every other token's new group gets `GROUP_LIMIT_EXCEEDED`.

**Cause.** `GroupUsage` counts per shard, and a group has no owner.

**What a fix needs.** A limit per topic would not protect services that share a topic. A limit per token needs the creator's name in the join command and in the shard's snapshots.
