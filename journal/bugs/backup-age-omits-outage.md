# The backup's age can omit an outage of a shard during which the clocks go back

This is the known bug Q12, which a model found by reading. It is open.

**How it shows.** A shard's members are down for 40 s while its streams take records, and the clocks go back meanwhile. Until the next point, `restorePointAgeSeconds` is 10 instead of 50.

**Cause.** The shard's elapsed time omits the gaps between terms, so `BackupAge` takes them from the wall clock.

**Test.** `StalledBackupTest#ageIncludesAnOutageOfTheShardDuringWhichTheClocksGoBack` is expected to fail.

**Rejected designs.** A member that has restarted has no monotonic clock that spans the gap. Omitting the age when the wall clock has visibly gone back would silence its alert, and would miss a step that is shorter than the outage.
Only the streams' leaders can measure the gap, so a fix needs them to report the time since their last backup job.
