# Kafka producers stalled although their keys were available

Found by independent model testers: `connectors/02`, `connectors/09` and `connectors/13`.

## How it showed

A broker that was cut off kept its producers for minutes. One record of an unavailable topic stopped a producer's other topics. A Metadata request during an outage of its shard stopped a connected producer.

## Cause

A batch waited for the native send timeout of 60 s, and then got `REQUEST_TIMED_OUT`, after which no client looks for another leader. Every listener always named itself. Responses leave in order, and each Metadata request waited for its shard.

## Fix

- A request ends at nine tenths of its own timeout, with `NOT_LEADER_OR_FOLLOWER`. The Java client and KafkaJS stop waiting at the full timeout.
  It goes on waiting while its topic stores other batches. The first version did not, and would have failed and repeated every batch that a quota had queued for longer.
- A batch whose repetition is certain to be recognized ends after 3 s if its topic has keys without a leader. Others do not, because each repetition could store them again.
- For 30 s after such an error, the listener names another broker as that topic's leader. It need not know whether it is the one that is cut off. Doing so for that topic alone [lost KafkaJS records](kafka-redirect-drops-kafkajs-records.md).
- `MetadataCache` returns the previous answer if a fresh one takes over 1 s, and at once while that call is still running.

## Tests

`ProduceHandlerTest.requestEndsWithinItsTimeout`, `batchOutlastsItsTimeoutWhileItsTopicStoresOthers` and `unavailableKeysEndARequestEarlyAndMoveItsTopic`, and `MetadataHandlerTest`.

## Cost

A batch that was answered with an error may still be stored, so a producer without idempotence can store it twice, as with Kafka. That now happens after its own timeout, instead of 60 s.
A leader that is cut off holds its records without refusing them, so its producers leave only at their request's timeout.
