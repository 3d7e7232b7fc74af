# Commits of over a second stopped idempotent Kafka producers

Found by an independent model tester, in the unreleased lookup of stored sequences. The case is `cases/listeners/slow-commits-stop-kafka-producers`.

## How it showed

With an fsync delay of 1.1 s, a reconnected librdkafka producer and a new KafkaJS producer got no acknowledgement, while HTTP worked.

## Cause

A leader answers a lookup after one commit. Each lookup ended after a second and discarded later answers, so none ever completed.

## Fix

Only the first lookup ends after a second, in case some leaders suffice. After an incomplete one, the next waits until the request's deadline.

## Tests

`IdempotenceTest.newConnectionContinuesWhileCommitsAreSlow`.

## Cost and limits

While a leader is missing, a batch that waits for its predecessor is refused at the deadline instead of being checked each second.
Commits of over 4 s needed [a further fix](kafka-listener-refuses-available-producers.md).
