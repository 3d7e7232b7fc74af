# Under a quota, Kafka producers with a backlog got no acknowledgement

An independent model tester found this. It is fixed in part.

**How it showed.** Twelve librdkafka producers with batches of 1 MB shared a quota of 100 KB/s. After 100 s, no record was acknowledged, although the quota was in full use.

**Cause.** Each batch waited longer than its client's timeout. The listener sent each repeat again, behind the other repeats, and it was charged again. The listener also failed a batch after its own timeout
if the topic had completed no other batch, and that error moved the producer to another broker.

**Fix.** `BatchOutcomes` keeps the outcomes of pending batches, and for two minutes those of slow ones. A repeat with the same producer, sequence, length and fingerprint shares that outcome, and is not sent.
That applies only to clients with exact retries. While a quota delays the token, a batch does not time out.

**Test.** `AbandonedBatchTest`.

**Cost.** A Java or librdkafka batch has one more map entry while it is pending, under a lock of its listener. Each listener keeps up to 1,024 stored ones.

**Failed attempt.** 8c7a49b1 also kept a throttled producer at its listener after a refused admission. It showed no benefit, and an independent model tester found that one unavailable topic then blocked the producer's healthy topics for 27 s at a time.
It is undone, and `AbandonedBatchTest.refusalDuringAQuotaDelayMovesTheTopicToAnotherConnection` demands the earlier answer. `cases/listeners/quota-lets-outage-block-healthy-topic` is the tester's case.

**Still open.** Acknowledgements continue, but at only a sixth to a third of the quota in two runs of the tester's case, `cases/listeners/quota-repeats-kafka-batches`, which is expected to fail.
After its timeout, librdkafka often reconnects to another broker, which does not know the pending copy and sends its own. A full fix must keep requests below the clients' timeouts, as Apache Kafka does with `throttle_time_ms`. That was not tried.
By reading, each timed-out copy of a producer without idempotence is stored.
