# The health was `ok` after the store of a restore's source was lost

An independent model tester found this by reading, and a model fixer reproduced it in the simulator.

**How it showed.** The source's store was emptied, and the operator created the marker that the error names. The health then named no stream, although the restored history was gone, so nothing prompted the acceptance that lets resends through.

**Cause.** `ManifestAudit` lists only the cluster's own store, because the backup's age waits for it. Nothing listed a source.

**Fix.** `SourceProbe` compares the imported streams with the source's manifests at the start of a term, every hour, and when that store works again after a failure. Two brokers then check each missing one.

**Test.** `RestoreCheckTest#lossOfTheSourceIsReportedWithoutARead` fails without the fix.

**Cost.** One listing per shard and source generation each time. A drill now reports the streams that its running source has deleted as expired, also if nobody reads them.
