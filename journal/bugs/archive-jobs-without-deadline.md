# One slow response, hung mount or hung disk stopped uploads, releases or the backup

Independent model testers found this (`contracts/05`, `runtime/02`, `tiering/07`, `backup/06`).

**How it showed.** A body at 1 KB/s stopped a shard's backup. One hung mount stopped all releases, and the status named no broker. A broker with a hung disk kept its uploads. Four deletions that always failed blocked all later ones.

**Cause.** Only S3 calls had a timeout, which ended at the response's headers. A job that never ended was reported as running for good, and took a slot that all brokers shared. `ObjectDeleter` always started the four oldest deletions.

**Fix.** `RequestDeadline` fails a request whose call has made no progress for 40 s, or 10 s for the probe. S3 bodies are read inside the SDK's call. `LocalBlockReader` gives a local read 10 s.
A coordinator gives up the jobs of a broker whose archive no longer works, and counts slots per broker. Failed deletions get only spare slots, and each generation has its own.
Two leads were fixed with it: the deletion of a missing object succeeds although a server answers 404, and a deletion no longer removes a symbolic link above its object.

**Tests.** `ArchiveCheckTest#brokerWithAHungStoreIsNamedAndBlocksNoRelease`, `#deletionsThatAlwaysFailBlockNoOther`, `LocalBlockReaderTest`, `S3ResponseTest`, and `ObjectStoreContractTest#directoryStoreKeepsALinkToOtherObjects`.

**Failed attempt.** A scripted test with a hung simulated disk passed without the fix, and was removed. `ArchiveCheckTest#uploadMovesFromABrokerThatHangs` hangs the uploader's requests instead, and shows that the upload moves to another broker.

**Cost.** One timer per request. An S3 object must now arrive within 30 s, which needs about 5 to 11 Mbit/s, as its upload already did. The thread of a hung call stays blocked until the mount returns.
