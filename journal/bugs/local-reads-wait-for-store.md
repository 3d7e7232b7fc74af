# Reads that needed no released record waited for the store

An independent model tester found both (`tiering/03`, `tiering/04`).

| How it showed | Cause | Fix |
|---|---|---|
| While the store hung, a read of one key from local copies hung too. | It waited for a slot that reads of released records held. Its fallback to the local copy started only in that slot. | Such reads have a queue of their own. |
| A cursor after the last released record got no new record during an outage of the store. | It was routed to the released stream, which read its objects to find nothing. | `ArchiveRoutes.locateRecords` passes a run without a local copy if the position is at or above its last record. |

**Tests.** `ArchiveReadTest#keyReadOfALocalCopyDoesNotWaitBehindReadsOfReleasedRecords` and `#cursorAfterTheLastReleasedRecordDoesNotNeedTheStore`.

**Cost.** A delivery loop can run eight more reads at once.

**What remains.** A recovery gives each run the last record of its whole stream, so a cursor before that record can still need the store.
