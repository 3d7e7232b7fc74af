# A redirect made KafkaJS acknowledge records that were not stored

Found by an independent model tester, in the unreleased fix for [stalled producers](kafka-producers-stall.md). The case is `cases/listeners/redirect-drops-kafkajs-records`.

## How it showed

Twelve producers each sent one batch to two topics, of which one had no quorum. Eleven lost one acknowledged record, and stored the other twice.

## Cause

A listener named itself for the healthy topic, and another broker for the unavailable one. Across the retries of a send, KafkaJS remembers which brokers have succeeded, and not which partitions. When the topics swapped leaders, it skipped the failed batch and repeated the stored one.

## Fix

All topics of a Metadata response have one leader, as in 0.3.0.

## Tests

`MetadataHandlerTest.allTopicsOfAResponseHaveOneLeader`.

## Cost

A producer's healthy topics move to another broker with its unavailable one, which takes one lookup for each partition.
