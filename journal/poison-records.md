# Skipping a record that keeps failing

In release 0.2.0, a record that an application could not process returned forever. The only remedy was `group reset`, which stops all workers and also skips good records.

## What a skip stores

| Option | Verdict |
|---|---|
| Raise the group's cursor for the key's hash | Rejected. A failing batch leaves the key's earlier records uncommitted, and they would be skipped too, as would those of a colliding key. A checkpoint store would also need a protocol like that of a reset. |
| Brokers leave the records out of deliveries | Rejected. Brokers know no groups on the read path, and prefetched records would remain. |
| The group stores (key, first position, last position), and polls omit those records | Chosen. As with a filter, the cursor keeps its meaning, so stores, the HTTP workers and their clients needed no change. |

The call first reads the records, so it can name none that is appended later. A skip names its timeline, because a loss may give its positions to other records.
It is removed once the cursor has passed it, so a restored checkpoint store meets the record again.

## Finding the record

Only a worker knows what it has polled, and a killed one reports nothing. Workers therefore report rewinds and closes with uncommitted records, and the coordinator adds expiries.
It counts them per key interval while that interval's cursor stands still. The counts are not replicated, since the next two failures rebuild them.

A batch can have 70,000 records, which is useless to an operator, and would leave the good ones waiting. From the second failure on, each one halves the batch, so 18 failures isolate the record.
The first retry keeps its size, because a lost HTTP response is a failure too. A process that dies starts again with 16 records, which `group describe` prints in full.

## What remains

- The Python and TypeScript clients have no method for the HTTP call, and the console does not show failing records.
- A worker that retries one batch in memory shows only after two processing timeouts.
- The simulator checks that nothing else is skipped, under faults. That a skip takes effect is checked only by `GroupSkipTest`, `GroupIT` and the HTTP test.
