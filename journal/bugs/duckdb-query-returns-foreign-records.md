# The manual's DuckDB query returned foreign and repeated records, or failed

Independent model testers found this (`contracts/07`, `contracts/08`, `trial/04`).

**How it showed.** The query returned the records of drills and of deleted topics, returned resends twice after a restore, and failed on a value that is not UTF-8.

**Cause.** Its pattern matched every cluster and topic ID, and `decode` throws.

**Fix.** The query names both IDs, and escapes binary values. A second query for a restored cluster adds the source's records up to the printed time.

**Tests.** `DuckDbQueryTest` runs both. The scripts of `contracts/07` and `contracts/08` filled in only the cluster's ID, so the project has versions that fill in the other values too.

**Accepted losses.** The loss of archived records is followed by a new upload of their stream. The first query now skips each upload that has a later manifest of the same stream and generation.
`DuckDbQueryTest#omitsTheRecordsThatAnAcceptedLossHasGivenUp` fails without that. The query lists the manifests of all topics.

**Still open.** No file tells which objects the metadata names. The queries return expired records for a day, and records that a rebuild or a restore of data directories has given up, or whose upload has no manifest any more.
The second can omit a stream that was closed and archived in the seconds between the printed time and its own shard's point. `DuckDbQueryTest#omitsTheRecordsThatARestoreOfDataDirectoriesHasGivenUp` is expected to fail.
Its files are the same whether generation 1 is a real restore or a drill, so no query of them can be right in both cases.

**Rejected designs.** A tombstone beside each discarded upload would cover expiry and most accepted losses. It cannot cover a restore, which must change nothing in the prefix of an original that may still run, or a rebuild that has never seen the upload.
An exact answer needs a catalog of each topic's objects in a format that DuckDB reads, which is a new feature.
