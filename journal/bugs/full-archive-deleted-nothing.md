# A full archive deleted nothing, so it stayed full

An independent model tester found this (`limits/05`).

**How it showed.** A deleted topic's objects stayed for good in a full store, and the backup never resumed.

**Cause.** Deletions needed a probe that had written a marker, and a restore point that was later than the deletion by `backup-retention`.

**Fix.** A store that refuses writes is recognized by its old markers. Once the backup has stalled for a minute, `ObjectDeleter` measures the retention against the present time. It then deletes retired series, and the Parquet objects
of streams that no longer exist. Their manifests stay until a later point is written, so the latest point still restores all other records.

**Tests.** `ArchiveCheckTest#fullStoreDeletesTheRecordsOfADeletedTopic`. `#latestPointOfAFullStoreKeepsItsRecords` guards the other direction, and also passes without the fix.

**Cost.** After a stall of more than `backup-retention`, a restore of the latest point can bring back a deleted topic whose records give `ARCHIVE_DAMAGED`.

**Rejected.** Deleting the manifests too: if the store still took no point afterwards, the latest one would be unusable for all topics of the shard.

**What remains.** The objects of a failed upload stay until a point is written, because the ledger does not tell them from a replaced archive that the latest point may need. Failed uploads are now retried with a backoff of up to 16 s.
