# An owner never deleted what its source had archived after the restore point

This was the known bug Q39, which a model found by reading.

**How it showed.** After `cluster restore --at` with `--take-ownership`, the source's later streams stayed in the store beyond their retention.

**Cause.** No metadata of the restored cluster names them.

**Fix.** Before the owner deletes its source's backup, `SourceSweep` deletes each archive of the source's last generation that neither the imported point nor the owner's metadata names. The guard against a running source applies, and it deletes nothing if several clusters share the source's ID.

**Test.** `RestoreCheckTest#onlyAnOwnerDeletesWhatItsSourceArchivedAfterThePoint`.

**Cost.** One listing of the source's manifests per shard.

**Interrupted uploads.** They have no manifest, so `SourceSweep` also lists each topic's objects whose stream IDs are near those of the unarchived and the later streams. `SourceOwnershipTest#ownerDeletesTheInterruptedUploadsOfItsSource` shows that. It takes at least two listings per topic.

**The limit.** An owner deletes nothing in the stores of earlier sources, or in the generations from before a restore of data directories. The archive of a drill's copy is the same as one whose original is gone, so no rule can delete there safely.
`RestoreCheckTest#ownerDeletesNothingInTheSeparateStoreOfAnEarlierSource` shows it. An interrupted upload of a topic that was created after the restored point stays too.
