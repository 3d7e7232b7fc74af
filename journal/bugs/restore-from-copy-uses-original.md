# A restore from a copy of the archive read and deleted in the original archive

An independent model tester found this (`operator/06` of the recheck).

**How it showed.** The source had itself been restored into the same URI. A restore from a complete copy served no record once the original was lost, and a drill with `--take-ownership` deleted objects in the original.

**Cause.** The restore imported the URIs of the source's own restores unchanged.

**Fix.** `SourceRelocation` replaces such a URI with that of `--from`, if that store has the earlier cluster's markers, every manifest that the point needs of it, and the point that holds its restored tails.
Markers alone would also accept an outdated copy.

**Tests.** `RestoreCheckTest#completeCopyNeedsNoOriginal`, and the tester's case.

**Cost and limits.** This fix mishandled [incomplete copies](restore-from-incomplete-copy.md).
