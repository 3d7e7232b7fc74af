# After the retention was lowered, expired records stayed for a whole further retention

An independent model tester found this (`reads/10`).

## How it showed

A record was 100 s old when the retention was set to 100 s. It stayed for another 102 s, where the grace period is 27 s.

## Cause

A stream's age counted from its closing. That is close to its last record only if it rolled under the present retention.

## Fix

A complete copy reports how long ago, on its monotonic clock, it appended its last record. The coordinator commits that
with the stream's size, and the age then counts from the last record. A copy that has restarted knows only the time since
its start, which errs toward keeping. A stream with lost runs still counts from its closing, since the lost records may be younger.

The last record's position would have been simpler, but it is a wall clock's reading, and a slow clock would delete early.

## Test

`RetentionAccountingTest#loweredRetentionCountsFromTheLastRecordAndNotFromTheClosing`.

## What remains

Files are deleted whole. A stream that took records for an hour under the old retention keeps its oldest ones until its
newest has expired, so they can be up to an hour late, once.
`RetentionAccountingTest#loweredRetentionDeletesAnOldRecordThatSharesItsStreamWithANewOne` shows that, and is expected to fail. It has
the cause of the [lowered size limit](lowered-size-limit-not-reached.md).
