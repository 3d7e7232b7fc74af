# A Kafka batch was dropped if its fingerprint fell into another batch's span

Found by an independent model tester, in the unreleased [fingerprints](kafka-acknowledged-record-dropped.md). It is fixed in part.

## How it showed

KafkaJS gave up a stored batch of 20,000 records, and reused its sequence for single records. The listener refused 140 of them, and then acknowledged one that it did not store.

## Cause

A batch's native sequences start at an offset of 24 bits. Any overlap with stored sequences counted as an earlier attempt of the same batch, so each try had a chance of the two record counts divided by 2^24.

## Fix

- A stored span that crosses either end of a batch is a conflict, and a batch that overlaps stored sequences never displaces them.
- A listener remembers the whole fingerprint of the last batch of 4,096 producers without exact retries.
- Without that, it accepts no partly stored batch after a first conflict at that sequence.

## What remains

At a listener that did not send the stored batch, the first conflicting batch can enclose it, with a chance of its own record count divided by 2^24. Each later one can equal its span, with a chance of 2^-24.
The producer table has no more bits for a batch. Wider slots would end a KafkaJS producer after fewer records, and a second span per batch would not commit together with each of its records.

## Tests

`FingerprintOverlapTest`, in which the remainder is an expected failure.

## Cost

After a conflict, the true repetition of a partly stored batch is refused by a listener that did not send it.
