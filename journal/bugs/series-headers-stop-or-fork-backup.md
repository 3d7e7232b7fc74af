# An unreadable series header stopped the backup, and a missing one forked it

An independent model tester found both (`recheck-archive/02`, `04`). They came with the series headers, and were never released.

**How it showed.** With one unreadable header of an earlier series, the shard started no series, and every restore failed. After a rollback to 0.3.0 and a second upgrade with reboots,
the restore of the only cluster asked for `--branch`.

**Cause.** A damaged header counted as absent, but an unreadable one failed the whole listing. A new series inherited its retired ancestors from the headers of the live series, and 0.3.0 writes none.

**Fix.** An unreadable header counts as absent too. An unreadable last point of an ancestor proves no fork, and a new coordinator that cannot read the last point uploads its tails again.
If no live series has a header, the new one takes its ancestors from the store, as after a loss of log entries. Each such ancestor now gets the elapsed time of its last point as its limit,
so a copy of the cluster that still runs stays a chain of its own.

**Tests.** `BackupChainTest#unreadableObjectsOfEarlierSeriesStopNeitherTheBackupNorARestore` and `#seriesWithoutAHeaderDoesNotSplitTheChain` fail without the fix. `#acceptedLossWithAnOutdatedLogLeavesOneChain` passed before, and guards the new limit.

**Cost and limits.** Such a series first lists and reads the last point of each retained series. A faulty header of the latest series [needs an answer of the operator](faulty-header-hides-drill.md).
