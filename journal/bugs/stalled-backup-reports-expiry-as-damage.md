# A restore from a stalled backup took expired streams for damage

An independent model tester found this (`fixoperator-04`), and its variant with a size limit by reading.

**How it showed.** The restore failed with `ARCHIVE_DAMAGED`. If the stream had closed in the hour before the point and expired by size, the restore instead took its topic back, and dropped intact records.

**Cause.** A cluster whose backup is stalled deletes the objects of expired streams, although its last point names them. Nothing told that from an incomplete copy.

**Fix.** That deletion leaves a tombstone, and the restore imports such a stream as expired. Without a tombstone, a stream that may have expired by time or by size takes no topic back.

**Tests.** `StalledBackupTest#streamThatExpiresDuringAStallIsRestoredAsExpired` and `#streamThatMayHaveExpiredBySizeTakesNoTopicBack`.

**Cost.** One small object per such stream, until the backup works again.

**The limit.** If the store refuses every write, the cluster can only remove objects, and each result equals some incomplete copy. The restore must then report the stream, as `RestoreCheckTest#expiredStreamWithoutItsObjectsIsReported` shows.
It also does so if the point's producer state needs the stream's records.
