# A refused subscription closed its socket, and a refused worker could report `CLOSED`

An independent model tester found both (`rights/LEADS.md`), the first by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a broker had redirected a subscription of a token without `*`, the client closed the socket with all its consumers, and reconnected. | The check of the rights answered the frame, so the heartbeats' count of received frames omitted it. | The connection counts it. | `RefusedSubscriptionTest` |
| A worker's commit failed with `CLOSED` instead of `PERMISSION_DENIED`. | The session had stopped between the call and its task, and did not keep the reason. | It keeps the reason. | `QuotaTest.commitThatRacesWithARefusalReportsItsReason` |

Neither fix has a cost.
