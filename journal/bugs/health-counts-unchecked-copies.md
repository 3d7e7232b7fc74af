# Health said `ok` while a restored disk lacked its copies

An independent model tester found this (`known/K01`). The lead L2 is the same mistake in `safe-to-stop`.

`HealthScan` trusted the marks of a disk that the shard had never checked, and the first check came up to 2 s after the shard's first
topic. It now counts only checked copies, also as the copy that remains after a stop. A shard checks its disks from its start, and
finishes the check of a disk without closed copies at once, so a new topic is not reported as under-replicated.

`RecoveryTest#healthCountsNoClosedCopyBeforeTheFirstCheckOfItsDisk` and `#stopIsUnsafeIfOnlyAnUncheckedClosedCopyRemains` show it. The cost is
one metadata change per shard for each new lineage, also in shards without topics.
