# Four needless failures of getLatest

An independent model tester found them before the release. None gave a wrong answer.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After the loss of an old stream, keys with newer, intact records failed with `DATA_LOST`. | The lookup stopped at the lost run with which the keys are reopened, and which only tells cursors of the loss. | The metadata notes those runs after a sound recovery, and lookups pass them. A restore or a rebuild notes none. | `KeyLookupTest#lostRunFailsOnlyTheKeysWithoutANewerRecord` |
| A client that could not reach one healthy leader timed out, while its producers and consumers worked. | Only the leader was asked for the active run. | `ForwardedBarriers`, and a search on a follower | `KeyLookupTest#clientThatCannotReachTheLeaderAsksOtherBrokers` |
| Lookups timed out while consumers of the same token read a backlog at its quota. | A search waited until the token owed nothing, which never happened. | A connection pauses for its own charges, as a consumer does. | `QuotaTest#lookupGetsATurnBesideConsumersOfABacklog` |
| While the store hung, lookups of local keys timed out. | Lookups of archived keys held all 256 request slots of the connection. | Archived runs use a second connection. | `KeyLookupTest#hungStoreDelaysNoLookupOfALocalRecord` |
