# The last local copy of an archived stream went although its objects were unreadable or unchecked

Independent model testers found this (`runtime/06`, `tiering/02`, `contracts/06`; after the release, `runtime/01` and `contracts/04`).

**How it showed.** An object that failed with EIO was never uploaded again, and disk replacements then lost its records at health `ok`. A pause during a decommission deleted the last copy a day early.
An endpoint that ignored `Range` passed both checks, and its released records were unreadable. Consumers of an unreadable released object waited without an error.

**Cause.** `ArchiveVerifier` ignored a failed check. `RepairDriver` dropped the copies of archived streams by itself, an empty list of replicas counted as a release, and every unlisted copy of such a stream was
deleted. The checks read only whole objects, and `S3ObjectStore` did not look at the range of a response.

**Fix.**

- Only `ReleaseDriver` drops or deletes a copy of an archived stream, and only after a check. Two brokers check if no running copy remains. Until then, the health is not `ok`. While the store fails, repair proceeds as without an archive.
- The last copy of a leaving broker stays listed while that broker is down. A complete copy of a stream without listed copies is listed again if the local retention has not passed.
- The stores throw `UnreadableObjectException` if they answer a read with an error. Once two brokers with a working store have got it, the stream is treated like a damaged one, but an acceptance keeps its objects.
- Any other failing check or upload is retried with a backoff on another broker, and shows in the health from its second failure.
- A check also reads one row group by ranges. `S3ObjectStore` cuts the range out of a whole response, and refuses a response with another range.

**Tests.** `ArchiveCheckTest`: the tests of unreadable objects, `#diskReplacementsDoNotLoseAStreamWhoseObjectIsMissing`, `#decommissionKeepsTheLastCopyWhileItsBrokerIsDown`, `#copyThatMissedItsReleaseIsNotDeletedWithoutACheck`
and `#checkThatAlwaysFailsIsReportedAndBlocksNoOtherRelease`. `S3ResponseTest`.

**Cost.** A disk replacement or a decommission reads the objects of that broker's archived streams, and the health or the command waits for it. The decommission of a dead broker with a last copy waits until it is declared lost.

**Departure from design.md.** A release is still `ReplaceReplicas` with an empty list, and no new Raft change. An empty list no longer deletes anything by itself, so the fix also holds before the finalization.
An unreadable object is recorded in Raft like damage, because its acceptance must survive a new coordinator.
