# A consumer that exceeded a broker's limit never delivered and never failed

An independent model tester found this (`reads/07`, `reads/08`).

## How it showed

A consumer with `withPrefetchBytes(Long.MAX_VALUE)`, or with a cursor merged from 33,000 separate slices, got no record
and no error.

## Cause

A broker closes a connection that grants over 2^40 bytes of credit, or whose subscriptions cut the hash space into over
65,536 steps. The client knew neither limit, took the close for a broker's failure, and sent the same frame forever.

## Fix

Both limits are now in `Limits`, which both sides use. The client caps its credit. A consumer of more than 16,384 separate
key intervals fails with `INVALID_ARGUMENT`, before it sends anything. The limit is on intervals and not on a cursor's
entries, since reading adds entries but no intervals: a cursor that a consumer has returned is never refused.

`Fetcher` and `Locator` also built their interval sets with one union per interval, which blocked the I/O thread for
many seconds below the limit. They now sort once.

## Test

`ConsumerLimitTest`.

## Cost

A cursor of 16,385 to 32,768 separate intervals, which used to be served after a long delay, must now be split.
