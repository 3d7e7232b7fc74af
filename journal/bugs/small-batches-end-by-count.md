# Batches grew again before they had passed the failing or slow records

Independent model testers found this (`consumers/02`, `consumers/06` and `http/05`).

**How it showed.** With keys on several streams, a rewinding worker never got the failing record alone, and one burst of slow records exceeded the processing timeout up to five times. Python and TypeScript workers exceeded it up to 11 times.

**Cause.** `BatchFailures` and `BatchSizeLimit` lifted their limits after as many records as the failed batch had, but a repeat often begins with the records of other streams. The gateway also starts a new worker for each session, which knew of no timeout.

**Fix.** Both limits last until the commits have reached the failed batch's end positions. A worker that leaves after its processing timeout reports that end, and the coordinator passes it to every later owner of the keys (`TimedOutBatches`).

**Failed attempt.** One limit for all keys reached a single record, but the worker then read the live traffic of its other streams one record at a time, and rarely returned to the failing one. The limit now applies per key (`BatchReader`).

**Test.** `GroupBatchSizeTest`.

**Cost.** The report is a new request field, so it starts with the finalization of 0.4. A new coordinator forgets it. The successor of a worker that timed out reads that one batch in batches of 16.
