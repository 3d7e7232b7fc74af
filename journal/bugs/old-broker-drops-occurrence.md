# A broker of 0.3.0 dropped `--occurrence`

**Found by** an independent model tester, on real processes.

**How it showed.** The command of 0.4.0 restored into a cluster of 0.3.0 with `--occurrence FIRST`. It exited with 0, and had restored the last occurrence.

**Cause.** The new field had no option that marks it as unknown to the previous release.

**Fix.** It has `needs_finalization`, so the client and the brokers refuse it with `UNSUPPORTED_VERSION`.

**Test.** `FinalizationTest.occurrenceOfARestoreWaitsForTheFinalization`, which fails without the fix.

**Cost.** An upgraded target must be finalized before it takes this option.
