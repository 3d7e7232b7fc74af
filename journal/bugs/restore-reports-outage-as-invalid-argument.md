# A restore reported an outage of its source as `INVALID_ARGUMENT`

**Found by** an independent model tester, by reading.

**How it showed.** An HTTP 503 or a refused connection of the source's store failed `cluster restore --from` with the code of a wrong option, so a script had no reason to repeat it.

**Cause.** `S3ObjectStore` threw the same exception for an outage, a missing bucket and wrong credentials.

**Fix.** An outage is a `StoreUnavailableException`, and the command fails with `TIMEOUT`, the store's error and the advice to repeat it.
`UNAVAILABLE` was rejected: the client would repeat the request, get `pending` for the next attempt, and never end on a wrong endpoint.

**Tests.** `S3ResponseTest#status503IsAnOutage`, `#refusedConnectionIsAnOutage` and `RestoreCheckTest#outageOfTheSourceFailsTheCommandWithATimeout` fail without the fix.
