# A restore of whole machines set the size of a topic's last released streams to 0

**Found by** an independent model tester, on real processes.

**How it showed.** After `cluster restore` on brokers that had detected no restore, `topic describe` showed 0 bytes for the released streams with a topic's last records. No record was lost.

**Cause.** `RebuildLosses.trimRunsAfterLastRecord` gave those streams a new closure, which clears the size, and no local copy was left to report it again.

**Fix.** It keeps the size, because it removes no record. That step runs only at feature version 0.4.

**Test.** `DirectoryRestoreTest#undetectedRestoreKeepsTheSizesOfReleasedStreams` fails without the fix.

**Cost.** None.
