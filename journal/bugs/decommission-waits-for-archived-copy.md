# The decommission of a dead broker waits for its copy of an archived stream

**Found by** an independent model tester, on real processes.

**How it showed.** Two disks of an archived stream were replaced, and the broker with its third copy died. Its decommission ended with `TIMEOUT` at the health `ok`, although the archive has the stream (P8).

**Cause.** `ReleaseDriver` drops the copy of a leaving broker only if a running broker has another. The wait ends with the local retention, or with `declare-lost`.

**Fix.** None. Dropping the copy after a check by two brokers would end the wait, but `ArchiveCheckTest.decommissionKeepsTheLastCopyWhileItsBrokerIsDown` demands the opposite: a broker that is only down keeps the last local copy, which saves the records if the objects vanish. That rule protects data, so it stays. The runbook now names `declare-lost`. The health should also name the wait, and does not.

**Test.** `cases/sites/decommission-waits-for-archived-copy/run` is expected to fail.

**Cost.** None.
