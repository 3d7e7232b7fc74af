# An owner never deleted what its source had archived after the restore point

This was the known bug Q39, which a model found by reading.

**How it showed.** After `cluster restore --at` with `--take-ownership`, the source's later streams stayed in the store beyond their retention.

**Cause.** No metadata of the restored cluster names them.

**Fix.** Before the owner deletes its source's backup, `SourceSweep` deletes each archive of the source's last generation that neither the imported point nor the owner's metadata names. The guard against a running source applies, and it deletes nothing if several clusters share the source's ID.

**Test.** `RestoreCheckTest#onlyAnOwnerDeletesWhatItsSourceArchivedAfterThePoint`.

**Cost.** One listing of the source's manifests per shard.

**What remains.** The objects of an upload that the loss interrupted have no manifest, and stay. So do the generations from before a restore of data directories.
