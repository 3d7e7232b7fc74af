# KafkaJS acknowledged concurrent batches that were not stored

Found by an independent model tester, after the [first fix of the redirect](kafka-redirect-drops-kafkajs-records.md). The case is `cases/listeners/concurrent-kafkajs-batches-are-dropped`.

## How it showed

Producers without idempotence sent concurrent batches to two topics, of which one had no quorum. About one send in 4,000 was acknowledged and not stored.
With DNS lookups of 2 s, 428 of 1,600 sends were acknowledged during the outage.

## Cause

`sendMessages.js` of KafkaJS 2.2.4 awaits a connection between one topic's leader and the next one's. A concurrent send can refresh the metadata meanwhile, so one attempt uses two leaders although each response names one.
The first broker then succeeds with its topic alone. If a retry names that broker for both topics, KafkaJS skips it, and reports success.

## Fix

KafkaJS selects a request's partitions by the broker's node ID. For a client that has no software name and requests Metadata in version 6, the leader now always has the ID 2^31 - 1, and only its address changes.
Every request therefore has all partitions of its send, or none. The listener answers an empty request with a retriable error.

## Tests

`MetadataHandlerTest.leaderOfKafkaJsKeepsItsNodeIdAndChangesItsAddress`, `ProduceHandlerTest.requestWithoutBatchesGetsARetriableError` and the case.

## Cost and limits

KafkaJS closes its connection at each change of the leader. An attempt that spans such a change sends its records to both brokers, so concurrent sends can be stored twice, as the manual states.
Clients with a name or another Metadata version keep the real IDs, because not all follow an address that changes while they are connected. A KafkaJS release with a lower Metadata version has no protection.

The case's first version passed on the broken code, because the listener still stored the failed attempts when the outage ended. It now also counts the acknowledgements during the outage.

A further independent model tester showed that the Java client 2.0 also gets the fixed ID, and then never left a broker that was cut off. Its Produce version tells it from KafkaJS, so the listener closes its connection after `NOT_LEADER_OR_FOLLOWER`.
Requests that the listener has not yet read then fail too. Only the real client shows it: `cases/listeners/kafka-2-0-stays-on-isolated-broker`.
