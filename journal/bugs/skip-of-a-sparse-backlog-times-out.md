# `group skip --backlog` timed out while its read advanced

**Found by** an independent model tester, as a lead from reading. A scripted simulation confirmed it.

**How it showed.** The command failed with "the group's records were unavailable", if the key had no record in a part of the backlog that took longer than the request timeout to read. Repeating it did not help.

**Cause.** `RecordScan` restarted its timeout only at a record.

**Fix.** For a skip, the scan polls when the timeout ends, and continues if the cursor has advanced. `group describe` keeps its fixed limit, because an operator needs its other fields at once.

**Test.** `GroupSkipTest.skipOfABacklogOutlastsTheRequestTimeoutWhileItsReadAdvances` failed without the fix.

**Cost.** A skip of unavailable keys can fail after two request timeouts instead of one.
