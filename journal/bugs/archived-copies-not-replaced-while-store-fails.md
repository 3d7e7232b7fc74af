# While the store failed, a dead broker's copies of archived streams were not replaced

**Found by** an independent model tester, on real processes.

**How it showed.** The store was not mounted, and three brokers died one at a time, with spare brokers and time for repair. The records of an archived stream became unreadable, against D11 and archive.md.

**Cause.** `RepairDriver` skipped an archived stream unless a copy was retired, declared lost or leaving. So `ReleaseDriver`, which knows whether a store works, was never asked about a broker that was only dead.

**Fix.** A copy that needs a replacement by the ordinary rule makes the stream a candidate too. With a working store, nothing changes. The endless sweep finds the stream if the store fails later. The health names the failing store, but still has no row for these copies.

**Test.** `ArchivedCopyRepairTest`, whose two orders of the faults both fail without the fix.

**Cost.** A store outage that overlaps the loss of a broker now copies that broker's archived streams.
