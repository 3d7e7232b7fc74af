# A restore promised archived streams that it had not checked, and one damaged extent took a whole shard back

Independent model testers found both.

**How it showed.** With a missing manifest or Parquet object, the restore printed that it had every record. Reads then failed, and resends got `DUPLICATE`.
A damaged extent of one topic took all topics of its shard back by up to an hour.

**Cause.** The restore checked only the objects of the point itself, and selected one point for the whole shard.

**Fix.** `ArchiveChecks` reads each manifest and the last byte of each object. `PointSelector` takes each topic from the latest point in which it is intact, and `RestoreSource` records those points, so that a later coordinator or a rebuild reads the same.
Topics need no common cut, since they could be in different shards. Points on both sides of a shard's loss or restore are never combined.

A stream that closed more than an hour before the point, or is only unreadable, takes no topic back, because that would give up intact records. The restore records its damage in Raft and fails with `ARCHIVE_DAMAGED`.
The same holds for missing objects of an [expired stream](stalled-backup-reports-expiry-as-damage.md) that has no tombstone.

**Failed attempts.** A tester found two mistakes in the first version. It ignored such expired streams, so the command succeeded and reads failed (`fixoperator-04`). Importing them as expired was rejected, because an incomplete copy of an old backup looks the same.
It also took a point from before a topic's creation for an intact one, and dropped a topic that had a usable state (`fixoperator-02`). Only a topic without one is omitted now, and the command names it.
`RestoreCheckTest#expiredStreamWithoutItsObjectsIsReported` and `#topicWithoutAnIntactPointIsReportedAsDamagedOrOmitted` show both.

**Tests.** `RestoreCheckTest#damagedArchivedStreamIsReportedAndNamedByTheHealth`, `#lostUploadSelectsThePointBeforeIt` and `#damagedExtentTakesOnlyItsTopicBack`.

**Cost.** A restore makes one request per archived stream and one per object, for 16 streams at a time in each shard. That grows with the history, and was not timed at scale.
A restore into a cluster at feature version 0.3 refuses a latest point that is damaged or incomplete.

**Changed bytes.** A restore now also verifies the checksums of each shard's latest archived streams, up to 256 MiB or 64 streams, which hold the records that producers resend. The test's case "changed" shows it. That takes a few seconds more.

**The limit.** Changed bytes in an older object show only when they are read, as in a running cluster. Finding them takes a read of the whole history, and an object can change right after any check.
The reported age is too low from a damage until the background check reaches it, for the [same reason](backup-checks-missed-damage.md).
