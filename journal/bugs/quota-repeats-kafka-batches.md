# Under a quota, Kafka producers with a backlog got no acknowledgement

An independent model tester found this.

**How it showed.** Twelve librdkafka producers with batches of 1 MB shared a quota of 100 KB/s. After 100 s, no record was acknowledged, although the quota was in full use.

**Cause.** Each batch waited longer than its client's timeout. The listener sent each repeat again, behind the other repeats, and it was charged again. The listener also failed a batch after its own timeout
if the topic had completed no other batch, and that error moved the producer to another broker.

**Fix.** `BatchOutcomes` keeps the outcomes of pending batches, and for two minutes those of slow ones. A repeat with the same producer, sequence, length and fingerprint shares that outcome, and is not sent.
That applies only to clients with exact retries. While a quota delays the token, a batch does not time out.

**Test.** `AbandonedBatchTest`.

**Cost.** A Java or librdkafka batch has one more map entry while it is pending, under a lock of its listener. Each listener keeps up to 1,024 stored ones.

**Failed attempt.** 8c7a49b1 also kept a throttled producer at its listener after a refused admission. It showed no benefit, and an independent model tester found that one unavailable topic then blocked the producer's healthy topics for 27 s at a time.
It is undone, and `AbandonedBatchTest.refusalDuringAQuotaDelayMovesTheTopicToAnotherConnection` demands the earlier answer. `cases/listeners/quota-lets-outage-block-healthy-topic` is the tester's case.

## The second fix

Acknowledgements then continued at only a sixth to a third of the quota. After its timeout, librdkafka often reconnects to another broker, which does not know the pending copy and sends its own. Each copy of a producer without idempotence was stored.

A listener now keeps a token's backlog below what its rate stores in a third of the request timeout, and always takes one request per topic (`QuotaBacklog`, `QuotaAdmission`). It refuses the others before it sends them, and delays
that answer until the backlog moves, so that a client does not use up its retries. The later requests of the connection share the refusal, so they do not pass it. Until a leader pauses the token, a request waits instead, because a quota applies on each broker.

| `cases/listeners/quota-repeats-kafka-batches`, one run each | Acknowledged, of the 18,000 records that the quota allows | Timeouts |
|---|---|---|
| A first attempt | 5,140 | Many |
| The fix | 18,221 | None |

The first attempt admitted a request if no leader had paused the token within 1 s, and whenever the topic had recently failed a batch. Batches that still waited for their lookups had caused no pause yet, so every producer was admitted.
A backlog now ends with its batches' outcomes, which fail early in an outage, so neither exception is needed.

**Rejected.** `throttle_time_ms` tells a client to wait after a response, and works in Apache Kafka because that stores a batch first. Here the batch itself waits.
A listener cannot drop the waiting requests of a client that has timed out either, because unread requests hide the end of its connection.

**Tests.** `QuotaAdmissionTest`, and the case, which must now pass.

**Cost.** A client that exceeds its quota by far gets retriable errors. Tokens without a quota pay one lookup of the rate per request.

**What remains.** Listeners do not know each other's backlogs. If one batch from each exceeds the client's timeout, as 1 MB from each of seven does at 100 KB/s, timeouts return. That follows from the rule, and was not run.
