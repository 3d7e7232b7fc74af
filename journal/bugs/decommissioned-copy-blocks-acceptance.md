# An accepted loss waited for the repair of a copy on a decommissioned broker

**Found by** an independent model tester, by reading.

**How it showed.** The best surviving copy of a stream had a damaged block, and was on a broker that still ran after its decommission. The accepted loss waited without end for a broker that can read the archive.

**Cause.** Only that copy can take the repair from the backup, and `TailCopyDriver` chose no decommissioned broker. A broker whose decommission was still under way was not affected.

**Fix.** The mode excludes a broker only if another one can do the work.

**Test.** `DamagedOpenStreamTest#damagedCopyOfALeavingBrokerIsRepairedFromTheBackup` fails without the fix in the mode `DECOMMISSIONED`, which it sets directly.

**Cost.** None.
