# Lead L11: a cursor that had read everything expired on an idle topic

An independent model tester saw this once. It was first settled by reading, and later reproduced in the simulator.

**How it showed.** A merge or a move gives a stream several runs with different starts, to which a consumer subscribes separately. A reader that stops at the topic's last
record, for example with `--max-records`, may not have advanced in the other runs yet. Its cursor was refused once that record was deleted.

**Cause.** Deleting a stream raised the floor of each of its runs to the last record of the whole stream.

**Fix.** The leader keeps the last record of each interval that it has opened (`LastRecordTracker`), and reports it with the end marker. Each run's floor is then its own last
record. Sending advances sooner would only have narrowed the race, because the reader may not even have subscribed to the other run.

**Test.** `CaughtUpCursorTest`.

**Cost.** Each block takes two searches per run in which it has records.

**What remains.** A stream that is closed by a recovery still has one last record for all its runs, because its leader may be gone, and a replica could learn more only by
reading the whole stream. `cursorAfterTheLastRecordOfARecoveredStreamOutlivesThatRecord` shows that, and is expected to fail. The error is explicit, and a cursor from `stopAtEnd`
or from a later poll is not affected.

The lead's other half, hidden records that still counted toward the size limit, is [fixed](bug-size-limit-deletes-newest-records.md).
