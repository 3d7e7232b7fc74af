# A produce quota failed HTTP sends, and locked other tokens out

Found by independent model testers: `field/03` and `limits/09`.

**How it showed.** With 100 KB/s, most sends of both clients failed with `NO_RESPONSE`, and thousands were stored after later records of their keys. A throttled token that posted to 200 topics made the requests of other tokens fail with `OVERLOADED` for 30 s.

**Cause.** The quota paused the gateway's own client, and no response said so. The callers repeated their requests through other brokers, and each copy was charged. The gateway's deadline for buffer space ignored the pause too. The produce budget had one owner per token and topic, and no bound per token.

**Fix.** During a pause, the gateway sends the interim status 102 to callers that ask for it, and marks the response as `throttled`. Both producers exclude that time from the deadlines of all their batches. The gateway stops sending the lines of a throttled request whose caller has gone. In `ProduceBudget`, the topics of one token together get about two thirds of the limit.

Interim responses keep the status of the final one. A chunked response with padding would have had to start with 200.

**Tests.** `SlowBrokerTest` of `test_faults.py` for both clients, `HttpServerTest.sendsKeepalivesOnlyToCallersThatAskForThem`, `ProduceBudgetTest.tenantWithManyStalledOwnersLeavesRoomForAnother`, and `cases/field/quota-fails-and-reorders-sends/verify`.

**Cost.** One timer per produce request of these clients. Beside one stalled topic, another topic of the same token gets about 10% of the budget instead of 20%. A proxy that drops interim responses brings the old timeouts back.
