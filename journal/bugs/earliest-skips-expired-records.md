# A consumer that started at `earliest` skipped expired records

An independent model tester found this (`history/01`, `reads/01`, and the lead L10).

## How it showed

A consumer started at `earliest` on an empty topic, and saved its cursor. Its link was cut while 100 records were
produced and expired. It then printed later records without an error, and replaced its cursor by one beyond the gap.

## Cause

`Locator` started an expired interval again at the oldest retained record, as long as an `earliest` consumer had fetched
no record. That was meant for a deletion between the consumer's creation and its first subscription, but it had no
bound. The same held for `withKey` on a key without records, for `stopAtEnd`, for HTTP event streams, and for a long poll
with a cursor that reused the consumer of an earlier poll (L10).

## Fix

The exception is deleted. `earliest` is resolved to a cursor once, when the consumer is created, and the consumer is then
like any other. `ResolvedStart` no longer says where its cursor came from, so no caller can bring the mistake back.

Keeping the exception until the application has seen a cursor was considered. The command line, the gateway and every
`pollNow` take a cursor at once, so it would have served almost nobody. A blocked `poll` would still have skipped records
that were acknowledged after the consumer's creation.

## Test

`ConsumerTest#earliestConsumerExpiresBeforeItsFirstRecord`. It replaces a test that demanded the exception.

## Cost

A consumer gets `CURSOR_EXPIRED` if retention deletes the oldest stream in the milliseconds between its creation and its
first records. It already got that error for a deletion a moment later, while it read that stream.
