# Lead L11: a cursor that had read everything expired on an idle topic

An independent model tester saw this once. It was first settled by reading, and later reproduced in the simulator.

**How it showed.** A merge or a move gives a stream several runs with different starts, to which a consumer subscribes separately. A reader that stops at the topic's last
record, for example with `--max-records`, may not have advanced in the other runs yet. Its cursor was refused once that record was deleted.

**Cause.** Deleting a stream raised the floor of each of its runs to the last record of the whole stream.

**Fix.** The leader keeps the last record of each interval that it has opened (`LastRecordTracker`), and reports it with the end marker. Each run's floor is then its own last
record. Sending advances sooner would only have narrowed the race, because the reader may not even have subscribed to the other run.

A recovery has no end marker, and its leader may be gone. Every copy therefore keeps the same positions, and reports them once it is closed and complete. The coordinator commits them with
the stream's size, and only ever lowers a run's last record. It ignores them for a stream with lost runs, and from a copy that is complete only for an earlier end, since a floor that is too low would hide a deleted record.

**Test.** `CaughtUpCursorTest`.

**Cost.** On each replica, a block takes two searches per run in which it has records.

**After a restart of all replicas.** A copy that has restarted has forgotten those positions, so such a stream still had one last record for all its runs. When the recovery closes it, the copy now reads
backwards from its last record, in spans that grow eightfold, until it has seen a record or the start of each run (`LastRecordScan`). That reads a few blocks of a busy stream, and all of it only if a run has been idle from its start.
It runs at the pace of repair. `cursorAfterTheLastRecordOutlivesThatRecordAfterARestartOfAllReplicas` failed without it.

**After a second restart.** If all replicas restarted again before the coordinator had committed their reports, nobody repeated the scan. A copy now stores with its closure that it needs the scan, from feature version 0.4 on, and clears that a minute after the scan.
`cursorAfterTheLastRecordOutlivesThatRecordAfterASecondRestartOfAllReplicas` failed without it. It costs one more write of such a copy's metadata, and a repeated scan after a restart within that minute.

**What remains.** The positions are [still lost](../bugs/caught-up-cursor-expires-after-shard-outage.md) if the shard commits nothing for that minute. The error is explicit, and a cursor from `stopAtEnd` or from a later poll is not affected.

The lead's other half, hidden records that still counted toward the size limit, is [fixed](../bugs/size-limit-deletes-newest-records.md).
