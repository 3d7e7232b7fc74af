# A repeated restore from the archive still failed after the repair

**Found by** an independent model tester.

**How it showed.** `cluster restore --from` failed with `ARCHIVE_DAMAGED`. After the objects had returned, the health was `ok`, but every repetition failed again, so a script that waited for its success never ended.

**Cause.** The answer came from `RestoreSource.has_damaged_records`, which records the state at the restore.

**Fix.** A restore with that flag answers by the present state (`DamageRecheck`). It fails while the ledger names an imported stream as damaged, and otherwise repeats the restore's check of the imported streams.
The ledger alone would not do, because it omits the streams of an unreachable store. If the damage was accepted, the command succeeds, and prints a time before the first record that was given up.

**Tests.** `RestoreCheckTest#repeatedRestoreSucceedsOnceAllObjectsAreBack` and `#repeatedRestoreReportsATimeBeforeTheRecordsOfAnAcceptedLoss` fail without the fix.

**Cost.** Such a repetition takes as long as the first check. A restore with an unreachable earlier source checks its streams twice.
