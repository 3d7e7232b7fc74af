# A drain used the last token of its worker's name

**Found by** an independent model tester, on real processes.

**How it showed.** A read-only token was created with the name of a worker's token. After the worker was killed, its committed outputs and its keys stayed blocked with `PERMISSION_DENIED`.

**Cause.** An outbox stores only the token's name, so that it survives a rotation. The drain took the last token of that name.

**Fix.** The drain has the rights of all tokens of the name. Revoking a right from all of them still closes its connections.

**Test.** `TokenTableTest.drainHasTheRightsOfAllTokensOfItsNameAndOfNoOtherName`.

**Cost.** A modified client can have a drain publish with the rights of any token of its name. Before, that held only for the last one.
