# A Kafka batch was dropped if its fingerprint fell into another batch's span

Found by an independent model tester, in the unreleased [fingerprints](kafka-acknowledged-record-dropped.md).

## How it showed

KafkaJS gave up a stored batch of 20,000 records, and reused its sequence for single records. The listener refused 140 of them, and then acknowledged one that it did not store.

## Cause

A batch's native sequences start at an offset of 24 bits. Any overlap with stored sequences counted as an earlier attempt of the same batch, so each try had a chance of the two record counts divided by 2^24.

## Fix

A producer without exact retries now *declares* each batch. With its records, it reports a second span in the upper half of the slot, which has the batch's length and an offset from other bits of the fingerprint.
A leader puts reported spans into the block of a request's first record, so no record is committed without its declaration.

- A batch conflicts if a stored span crosses either of its ends, or if it overlaps stored sequences whose slot has only other declarations. Every listener decides that alike, without any memory.
- If the other batch is stored only after the lookup, the check of the duplicates finds its declaration, and the outcome is `UNKNOWN_SERVER_ERROR`.

Batches of different lengths are now always told apart. Two of the same length are confused with a chance of about 2^-46, or their length times that if the first is only partly stored.

## Failed attempt

The first fix remembered whole fingerprints in each listener. Another listener still accepted a batch that enclosed the stored one.

## Tests

`FingerprintOverlapTest`, and `SequenceLookupTest.reportedSpanAboveARecordIsCommittedWithItInEachStream`.

## Cost

Such a producer has up to 11 spans per connection and partition instead of 6. The Java client and librdkafka are unchanged. The mapping of sequences has changed, but no release had the earlier one.
If a declaration is committed without any of its records, and another batch takes its sequence, a repetition of that other batch gets `UNKNOWN_SERVER_ERROR`.
