# One late listing during a restore made the restored cluster's backup unusable

An independent model tester found this on real processes with a slow S3 server. It was never released.

**How it showed.** The health was `ok` and the age low, but a restore from that cluster's archive failed with "no usable restore point".

**Cause.** The step `LOCK` lists the empty shard's series, and records them as withdrawn. The client repeated the step, and the first listing was answered after the restore, so it withdrew the restored shard's series too.

**Fix.** Only the numbers below those that the locked shard will use count.

**Test.** `BackupChainTest#lateListingOfARestoreWithdrawsNoLaterSeries`.

**Cost.** None.
