# The runbook's command after a restore without a dead broker was refused

**Found by** an independent model tester. Commit ab1abc30 behaves the same, but its runbook lacked the sentence.

**How it showed.** One of three brokers died, and the other two were backed up and restored. The runbook's plain `declare-lost` failed with `DATA_LOSS_NOT_ACCEPTED`. With the flag, readers got all 200 records and `DATA_LOST`.

**Cause.** The runbook was wrong. Two restored disks beside a missing third look like a rolled-back majority, whose acknowledged writes only the third disk may hold, so the demand is right (D5).

**Fix.** The runbook now names the flag and the report, and advises backups at health `ok`. No code changed, so no test was added.
