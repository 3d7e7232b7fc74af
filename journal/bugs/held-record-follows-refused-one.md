# A producer with `stopOnFailure` stored a record after a refused one of its key

Found by an independent model tester: `commits/02`.

## How it showed

Two followers had full disks, and the stream moved to other followers by itself. Record 0 of a key failed with `RESOURCE_EXHAUSTED` and
`NOT_STORED`, but record 4, which was already in flight, was stored. A new producer that resent the rest then stored them out of order.

## Cause

A leader keeps a key's later records out until the client has confirmed the refusal, but checked that only when it appended a record. During the
handoff, record 4 was held instead. Any later request of the connection confirmed the refusal meanwhile, and the new stream appended the held record.

## Fix

`TopicRouter.holdRecord` ends the attempt instead of holding a record that follows an unconfirmed refusal. Every hold passes through that method, so this covers all
kinds of refusal, and the records that wait for the lookup of an unknown producer. A record that was held before the refusal is routed in the same pass as the refused one, and meets the same check.

## Test

`RefusalOrderTest.handoffDoesNotHoldARecordBeyondTheConfirmationOfAnEarlierRefusal` fails without the fix. Its first version passed on the old code,
because without a prepared target the route is redirected and not held.

## Cost

The records of one connection and interval are sent once more if a refusal and a hold fall into one round trip. No format changes.
