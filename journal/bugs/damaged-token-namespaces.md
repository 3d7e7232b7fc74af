# One flipped bit in `token-namespaces` kept a broker from starting

An independent model tester found this (`runtime/03`).

**How it showed.** The broker took the damaged text for the token's earlier namespace, and refused the right tokens file.

**Cause.** The file had no checksum and no redundancy.

**Fix.** Each entry is stored twice, the second time with a checksum. That copy wins if it is intact, and the next load rewrites the file. Release 0.3.0 ignores lines of three fields, so a rollback still reads the first copy. The storage engine's check bytes were rejected, because operators edit this file.

**Test.** `NamespaceFileTest#noFlippedBitRefusesTheRightNamespaceOrAllowsAnother` flips every bit.

**Cost.** An operator who removes a name deletes two lines. An unreadable sector in this file still prevents the start.
