# A damaged or unreadable series header let a restore take a drill for its original

An independent model tester found this by reading, and a model fixer reproduced it in the simulator.

**How it showed.** A drill and its original shared an archive, and the header of the latest series of either was unreadable. The restore took the drill without asking for `--branch`.

**Cause.** Such a header counted as that of release 0.3.0, whose series only their times can order.

**Fix.** If only their times order several series that no other continues, `PointSelector` requires each one without a header to have the single byte of release 0.3.0. Otherwise the command fails and names the object.
`--branch` overrides that, if the archive has one cluster. A faulty header of a series that a later one names still stops nothing.

**Tests.** `BackupChainTest#faultyHeaderDoesNotLetADrillPassForItsOriginal` and `#offeredBranchRestoresAClusterWhoseLatestHeaderIsUnreadable` fail without the fix.

**A gap in that fix.** An independent model tester showed that with a drill, the original's `--branch` then matched nothing in that shard, and the error claimed that no usable point exists.
The error now names the faulty headers, whose removal lets the restore go on without their series (`BackupChainTest#branchOfTheOriginalNamesAFaultyHeaderOfItsDrill`). Skipping them automatically was rejected, because the series may be the original's latest.

**Cost.** A cluster without a drill needs `--branch` too if its latest header is faulty.
