# Waiting HTTP polls, their cursors and their filters halted a broker

Found by an independent model tester: `limits/04` and `limits/06`.

## How it showed

About 1,000 polls with `untilEnd` ended a broker of the default heap with `OutOfMemoryError`, while half of their keys waited for the archive. So did 400 idle polls with a cursor of 8,192 intervals, in 2 GiB.

## Cause

The gateway counted consumers and prefetched records. It did not count the records that a poll had already encoded, nor what a cursor or filter expands into. In a class histogram of a broker, one such cursor took 4.8 MB
per poll, and a filter of 3,000 characters 0.35 MB, both with the broker's subscription.

## Fix

`StateBudget` may take half of the budget for prefetched records, and a token three quarters of that. `StateSizes` has the estimates.

- A request reserves its parsed cursors and filter by their lengths, before it parses them. A consumer is reserved by its cursor's steps before it is created, and again when it is kept for the next poll.
- A poll reserves its buffer before each further wait. If that fails, it returns the records that it has.
- Idle consumers are closed first. Otherwise the request gets `OVERLOADED`.
- A worker's cursor arrives with its assignment, so it is charged afterwards: before each poll, and every 20 ms. A worker that does not fit leaves its group.

Three parts of the Java client were not proportional to the cursor or filter, and now are. `CursorHistory` kept up to 256 copies of the subscribed intervals, each session held a parsed filter, and a prefetched delivery did not count its parsed intervals.

The cursors in request bodies were [added later](small-brokers-run-out-of-memory.md).

## Tests

`StateBudgetTest` and `CursorHistoryTest`. In `limits/04`, all 1,400 polls now get records. In `limits/06`, 20 polls are served, and 380 get `OVERLOADED`.

## Cost

Polls with large cursors or filters are refused well below the limit of 2,048, and the estimates are above the real size. Prefetched records lose up to half of their budget. Each poll decodes its cursor once more. No format changes.
