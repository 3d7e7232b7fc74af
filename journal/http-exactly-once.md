# Exactly-once groups over HTTP

## Problem

In a trial of release 0.2.0, a Python service could not process exactly once in a group: a poll returned only records and a batch ID. A dead worker's keys waited 30 s,
and a graceful restart between a poll and its commit repeated the batch.

A claim is the hard part of a [checkpoint store](sql-checkpoints.md). It cuts keys out of cursors, applies resets and handles restored clusters, so it must not be written again for each language.

## Options

| Option | Result |
|---|---|
| The broker connects to the service's database. | The output is not in that transaction, and brokers would hold the credentials of 600 services. |
| Batches name their hash intervals, and each client computes its claims. | Every client would have to decode cursors, and repeat `CheckpointClaim`. |
| A fixed number of key buckets, with one row each | Simple SQL, but it limits the workers as partitions do, a commit updates many rows, and Java workers could not share the group. |
| The gateway's thread blocks inside `updateCheckpoints` until the caller confirms. | It has a state for each step of the caller's transaction, and each needs a timeout. |
| The caller sends its rows and gets the changes. A claim counts once it changes nothing. | Chosen. None of the others was built. |

The Java worker already repeats a claim whose outcome is unknown, and a repeated claim returns equal rows. `RemoteCheckpointStore` uses just that, so neither the Java client nor the claim changed,
and the simulated stores with unknown outcomes cover the same path. The gateway never trusts a report that a claim was stored; it sees the stored row. The cost is a second transaction per claim.

A commit is a comparison of one row, whose old and new values come with the batch. That alone does not fence a replaced worker before any successor has claimed, for example while a table is rebuilt after a reset.
The Java store asks `isOwner` last, and an HTTP worker asks `/checkpoint`. Using `/commit` for that check would save a request, but the cluster's copy of the cursor could then be ahead of a transaction that failed,
and a move to a new store would skip records.

A partial commit needs the cursor after one record. Sending one for each record would multiply the response, so the gateway keeps the open batch, within the prefetch budget.

## Sessions

Released callers send no heartbeats, so the session timeout applies only if the join names one. A running poll does not count as a heartbeat, because the socket of a dead machine stays open.
Time for which the gateway stalls does not count either, or every pause would make all its workers join again (`WorkerRegistryTest`).

A worker exists in one gateway. Moving it to another would need its open batch there, to save one repeated batch after a crash, which a store discards anyway. The client joins again instead.

## The clients

The Python client is synchronous, with one thread for each worker's heartbeats and each producer's requests. A producer has one request in flight, because two could be stored in either order.
It retries a request without a response, and never a line with a reported failure, since a later line of the same key may be stored already.

`clients/tests/test_examples.py` runs both examples under faults, and compares their tables with what was sent, in order per key.
With `FAULT_ROUND_COUNT=18`, both tables were exact for 750,900 records, through 72 killed workers, 18 killed brokers and 564 splits. A store that was changed to commit its cursor before the output failed within two rounds.
In three trials, a killed Python worker's keys were read by another after 2.2 to 2.3 s.

## What remains

There is no asyncio client, and npm cannot install a subdirectory of a git repository. The new stores end only a stalled transaction that blocks a claim, and not one that blocks another worker's output rows, as the Java store does.
The simulator does not run the gateway, and the audit's workload does not use these clients.
