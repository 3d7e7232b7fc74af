# The Kafka listener refused producers that it could have served

Found by independent model testers. The first three came from unreleased fixes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Beside 35 idle producers of 1,000 partitions, a new producer got only `REQUEST_TIMED_OUT`. | A connection could evict only its own producers from the memory pool. | `ProducerCache` evicts the token's least recently used idle producer of any connection. | `ProduceHandlerTest.newProducerEvictsThoseOfIdleConnections` |
| One range without a quorum stopped a connected KafkaJS producer of another range. | After each pause, its batch needed the answers of all leaders. | A batch that continues its connection's stored batches needs only the leaders that answer within 1 s. KafkaJS closes its connection when it [changes the leader](kafkajs-concurrent-batches-dropped.md). | `IdempotenceTest.openConnectionContinuesWhileALeaderIsMissing` |
| Commits of over 4 s stopped Java and librdkafka producers on a new connection. | Their admission ends after 5 s, so that an unavailable topic does not block the others. | A lookup continues in the background. If all leaders answer it, that topic's admissions get the request's whole timeout for five minutes. | `IdempotenceTest.clientWithExactRetriesContinuesWhileCommitsOutlastAnAdmission` |
| MirrorMaker stopped while it reported `RUNNING`, if the source had more partitions than the target. | It waits for `CreatePartitions`, which the listener lacked. | The listener raises the topic's partition count. | `KafkaIT.adminClientAddsPartitions` |
| kafka-python 2.0.2 and aiokafka 0.10.0 could not log in. | The listener advertised version 0 of `SaslHandshake`, after which the credentials have no request header. | It reads that frame. | `KafkaIT.credentialsFollowHandshakeVersion0WithoutAHeader` |

## Cost and limits

An evicted producer needs one lookup for its next batch. While a leader is missing, each KafkaJS send after a pause takes a second.
A client without exact retries still waits for all leaders on a new connection, because a missing one may hold a part of another batch with its sequence.
With slow commits, a producer's first attempt at each listener fails.

A model fixer found by reading that many stalled topics of one token could take the whole memory for records. They now share their token's limit (`ProduceHandlerTest.stalledTopicsOfOneTokenLeaveMemoryForAnother`).

## A new connection during an outage of some keys (no fix is possible)

Take a KafkaJS batch with sequence N on a new connection, while one leader is missing. In one run, no earlier batch had that sequence. In another, a batch whose keys all belong to the missing leader was stored with it, and its response was lost.
The other leaders and the request are the same in both. If the listener accepts the batch, KafkaJS repeats the earlier one under a later sequence in the second run, and it is stored twice.
A record of each attempt in one further place would only make that place necessary instead. `IdempotenceTest.incompleteLookupAdmitsOnlyAClientWithExactRetries` shows the limit.

## Topic requests

Independent model testers read that two concurrent `CreatePartitions` requests could lower the count, and that `retention.bytes=0` meant no limit, where it is the smallest one in Kafka.
From feature version 0.4, the shard keeps the higher count, and a limit of 0 is one byte. The tests are `GatewayCallTest.conditionalAlterationKeepsAHigherPartitionCount` and `KafkaIT.retentionOfZeroIsTheSmallestSizeLimitAndNoValidTime`.
