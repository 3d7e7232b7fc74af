# Settled leads about the backup and site restores

A model fixer worked through these [leads of the second testers](second-testers-of-0.4.md).

| Lead | Result |
|---|---|
| SeaweedFS instances share Unix sockets. | Each gets a private `/tmp`. |
| A rolling move of the archive shows `unavailable`. | The report is true, because the new store lacks the only copy. The manual now has a further copy after the first restart, from which no stream is released. |
| A drill deletes its original's objects, and two owners do not see each other. | [Fixed](../bugs/competing-clusters-delete-objects.md). |
| A late drill is taken for a continuation, and a rolling move creates a fork. | [Fixed](../bugs/restore-misjudges-copies-of-cluster.md). |
| After a rebuild of the original, a drill's series becomes its ancestor. | Not tested. A shard without its log names all series of its branch. |
| `--at` during a backward step selects its end. | [Fixed](../bugs/time-selects-point-after-clock-step.md). |
| A rebuild adopts expired streams. | [Fixed](../bugs/rebuild-adopts-expired-streams.md). |
| A loss of log entries lets the last point be deleted. | It was fixed already, except for [one case](../bugs/stalled-backup-deletes-last-point.md). |
| Restore points keep format version 1. | [Fixed](../bugs/old-release-imports-new-points.md). |
| A stream that expired by size counts as damaged. | [Fixed](../bugs/stalled-backup-reports-expiry-as-damage.md). |
| A topic that stays unavailable across an accepted loss takes its shard back. | [Refuted](../bugs/lost-response-stalls-backup.md) by a test, which showed another bug. |
| A damaged stream that the producer import must replay keeps its keys from opening. | By reading, that is intended: the restore fails with `ARCHIVE_DAMAGED`, and resends wait until the objects return or the loss is accepted. Not tested. |
| Each served archived stream sends a status per second. | It is a cost, and was not measured. |
| A point from before the end of a producer import lacks the sequences of expired records (a later tester's lead). | No such point is written, as `RestoreCheckTest#restoreOfAnUnfinishedProducerImportStoresNoExpiredRecordAgain` shows. |
| A repeated restore still fails with `ARCHIVE_DAMAGED` after the repair (a later tester's lead). | [Fixed](../bugs/repeated-restore-reports-repaired-damage.md). |

The following are [leads of the third testers](third-testers-of-0.4.md).

| Lead | Result |
|---|---|
| One broker's failed read gives up a row group, and an unreadable object is deleted with a corrupt one. | [Fixed](../bugs/acceptance-trusts-one-failed-read.md). |
| An unreadable header counts as that of release 0.3.0. | [Fixed](../bugs/faulty-header-hides-drill.md). |
| A cleared backup time lets the last point be deleted. | It was [fixed already](../bugs/stalled-backup-deletes-last-point.md). A second loss of log entries during the same stall still lets it go a day later, which a test that is expected to fail shows. |
| Other elapsed times of a restore point are not shifted. | The opening times of streams are [fixed](../bugs/restored-streams-exceed-size-limit.md). By reading, an exported header has no forced request or open stream, and groups have only wall clock times. |
| An outage of the source is reported as `INVALID_ARGUMENT`. | [Fixed](../bugs/restore-reports-outage-as-invalid-argument.md). |
| Streams that fail for good delay the uploads of others. | [Fixed](../bugs/failed-uploads-fill-ledger.md). |
