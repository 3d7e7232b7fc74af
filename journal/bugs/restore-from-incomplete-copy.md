# A restore from an incomplete copy reported damage, or deleted in the original

An independent model tester found this. The first part came with the [fix for complete copies](restore-from-copy-uses-original.md), and was never released.

**How it showed.** The source had itself been restored. If the copy had the earlier source's manifests but not its Parquet objects, reads failed with `ARCHIVE_DAMAGED`, although the original was intact.
If it lacked a manifest, the new cluster silently read the original, and with `--take-ownership` deleted objects there.

**Cause.** `SourceRelocation` concluded from a listing of manifests that the copy was complete, and passed the ownership on to whichever store it selected.

**Fix.** It uses the restore's own check of every stream, and selects the original only if fewer streams are damaged there. The command prints each such URI.
The ownership of another store than `--from` never passes on.

**Failed attempt.** It first passed on if that store looked separate from the source's own. A tester showed that a drill on a complete copy then deleted the history of the running source (`fixoperator-01`), because a copy looks the same.

**Tests.** `RestoreCheckTest#incompleteCopyReadsTheOriginalAndDeletesNothingThere`, `#copyWithoutTheBlocksOfARestoredTailReadsTheOriginal`, `#incompleteCopyOfALostOriginalIsReportedAsDamaged`, `#ownerDeletesNothingInTheSeparateStoreOfAnEarlierSource` and `#completeCopyNeedsNoOriginal`. They replace `SourceRelocationTest`, which took a one-byte manifest for a complete stream.

**Cost.** Nothing deletes an earlier source's objects in another store or in an incomplete copy, even after a real loss. Release 0.3.0 did. A source moves as a whole, so two stores that lack different objects do not complete each other.
