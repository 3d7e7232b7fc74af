# The resend of a lost record got `DUPLICATE` after a clock step

An independent model tester found this (`seeds/01`). After a backward clock step and a rebuild of the topic, 100 resent records were acknowledged as duplicates, and none was stored.

## Cause

A block also lists the sequences that its producer has reported as acknowledged, for all keys. A replay must drop those if the block is newer than a lost record. `ScopeDescriber` decided that by comparing
the block's position with the start of the loss. A rebuild gives all keys one mask, so this compared positions of different streams, which order nothing.

## Fix

Every run that precedes a mask of all keys counts as newer than the loss. The rule reads only existing fields, so it also holds for the scopes that 0.3.0 created.

The tester's trial did that for every mask. That is sound too, but the mask of a single stream's loss needs no such caution: it compares positions of one key, and the reported sequences keep its rows small.

## Test

`ReportedSequencesTest`.

## Cost

After a rebuild, a replay takes only the sequences of each block's own records, so its rows have more gaps until the brokers reconcile them. For blocks of release 0.1.0, some duplicates become `STALE_SEQUENCE`.
