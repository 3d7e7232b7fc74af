# A typo or UTF-16 still cancelled a revocation

Independent model testers found this, in the unreleased fix for [refused tokens files](refused-tokens-file-cancels-revocation.md).

**How it showed.** A deleted token stayed valid if its successor's line had a typo. A removed right stayed if the next line had one, or if the same edit narrowed a pattern or added a quota. A file in UTF-16 revoked nothing.

**Cause.** An invalid line protected every token of its name, and the line before it. An edit applied only if its text was a subset of the old grant.

**Fix.** An invalid line with a hash protects only that token. An edited line keeps the intersection of its old and new rights and groups. Revocations are read from the file's ASCII characters alone.

A further tester showed that a note without `#` still protected the tokens that it named, and the line before it. An invalid line without any part of a field is now ignored.

**Tests.** `TokenLoaderTest#noteWithoutACommentSignProtectsNoToken`, `TokenLoaderTest#invalidLineOfASuccessorProtectsNeitherItsNameNorThePreviousLine`, `#editedLineKeepsOnlyTheRightsOfBothVersions` and `#fileInUtf16RevokesTokens`.

**Cost and limits.** A right that a refused file replaces with another is gone before the new one applies. A typo in a last line without a line feed looks like a truncated file, and revokes nothing.
