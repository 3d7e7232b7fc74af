# The manual's DuckDB query returned foreign and repeated records, or failed

Independent model testers found this (`contracts/07`, `contracts/08`, `trial/04`).

**How it showed.** The query returned the records of drills and of deleted topics, returned resends twice after a restore, and failed on a value that is not UTF-8.

**Cause.** Its pattern matched every cluster and topic ID, and `decode` throws.

**Fix.** The query names both IDs, and escapes binary values. A second query for a restored cluster adds the source's records up to the printed time.

**Tests.** `DuckDbQueryTest` runs both. The scripts of `contracts/07` and `contracts/08` filled in only the cluster's ID, so the project has versions that fill in the other values too.

**Accepted losses.** The loss of archived records is followed by a new upload of their stream. The first query now skips each upload that has a later manifest of the same stream and generation.
`DuckDbQueryTest#omitsTheRecordsThatAnAcceptedLossHasGivenUp` fails without that. The query lists the manifests of all topics.

**Restores and rebuilds.** No file tells which objects the metadata names. The queries returned expired records for a day, and records that a rebuild or a restore of data directories had given up.
The files are the same whether a generation is a real restore or a drill, so no query of them alone can be right in both cases.

`topic uploads` now lists the uploads that the metadata names, each with the end of its runs, and one query replaces both. `UploadListTest` checks the list after both kinds of restore, and `DuckDbQueryTest` the query.
An upload has one end for all its keys, because the files have no key hash. By reading, a stream whose keys a restore or a rebuild has cut at different positions can thus still show records between those positions.

**Rejected designs.** A tombstone beside each discarded upload would cover expiry and most accepted losses. It cannot cover a restore, which must change nothing in the prefix of an original that may still run, or a rebuild that has never seen the upload.
