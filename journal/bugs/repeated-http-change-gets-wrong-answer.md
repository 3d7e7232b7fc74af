# The repeat of an HTTP change with an `idempotencyKey` got a wrong answer, or none

An independent model tester found these (`recheck-http/02`, `03` and `04`). They came with [paused-gateway-applies-old-request.md](paused-gateway-applies-old-request.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| A repeated skip answered "nothing was skipped". | The gateway found no uncommitted record, and never sent the key. | It sends a skip of a committed position, which the coordinator accepts only for a known key. The answer has a `recordCount` of 0. |
| After 4,200 joins, a repeated reset skipped 100 records. | Joins and administrative changes shared 4,096 remembered keys. | From feature version 0.4, joins have their own 4,096. The manual states the bounds. |
| A repeated split of a recreated topic got `TICKET_REQUIRED` forever. | The coordinator's `UNAVAILABLE` consumed each ticket, and the gateway's retry returned only the next one. | That split gets `TOPIC_NOT_FOUND`. Any other `UNAVAILABLE` that consumes a caller's ticket gives `TIMEOUT` with the reason. |

**Tests.** `GatewayCallTest` and `GroupShardTest`.

**Cost.** One more field in group format 4, of at most 32 KiB per shard.

**Undone.** The immediate `TIMEOUT` for any other `UNAVAILABLE` is removed. Another model tester found that it failed 9 of 10 keyed deletions in a healthy cluster, with the advice to declare its brokers lost. [A later fix](late-http-repeat-applied-again.md) keeps the ticket valid instead.

**Open.** A repeated reset to a cursor that has expired meanwhile is refused. The count and cursors of a skip's lost response cannot be recovered.
