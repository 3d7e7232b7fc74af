# Retries of lost records

## Problem

After `--accept-data-loss`, a retry of a lost record must be stored, and a retry of a surviving one must stay a
duplicate. Producer tables merge by union, so every table of the topic may list the lost sequences. So may the
surviving *blocks* of other streams: a block's summary mixes its own sequences with the spans that the client
reports as acknowledged, and a record carries no sequence of its own.

## Options

All were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| Reset every table, and replay all blocks (the design's proposal) | Later blocks bring the lost sequences back through reported spans. Without those spans, each of 90 brokers has every 90th sequence, which overflows the span limit. It also stops the whole topic for a full replay. |
| Keep the tables, and check each `DUPLICATE` for a lost key against the blocks | Every later failover has retries, and each would read the key's history again. |
| Keep the set of lost sequences | A live client keeps reporting more of them, and "stored again" would need rows of its own anyway. |
| **Give the lost keys new producer IDs** | |

A retry has the same key, so only the lost interval needs exact rows. Its leader XORs producer IDs with a mask,
and fills those rows from the blocks of the interval's own history. A block before the loss cannot report a lost
record of the same interval, because that record was not acknowledged yet. The rows are ordinary rows, so handoffs,
checkpoints and coverage needed no change; one reserved position of the coverage says that they are complete.
Clients forget their spans when the topic's loss epoch rises, and a leader ignores the spans of one that has not.

`LostRecordRetryIT` destroys two of three disks under a live outbox. After a handoff, its 1,000 surviving records
are duplicates and its 1,000 lost ones are stored. After a failover, all are duplicates.

## Retries of expired records

The rebuilt rows lack the records that retention has deleted, so their retries were stored again, in 24 of 61,033 simulated
runs. A sequence that the old rows have and the rebuilt ones lack is either expired or lost. All options but the last were
rejected on paper.

| Option | Why not |
|---|---|
| Refuse all such sequences | In any topic older than its retention, it refuses the lost records too. |
| Store those above the highest surviving sequence | Wrong for an outbox that resends an old row. |
| The leader writes each producer's highest sequence into its blocks | It bounds only the keys that this leader held then, and a quiet producer has no such block. |
| **Two watermarks per row** | |

A watermark bounds the producer's sequences before a position. They advance every quarter to half of the retention, and merge
by maximum. A sequence at or above the watermark that follows the deleted history is stored, and any other gets `STALE_SEQUENCE`. They cost 16
bytes per row, half of which a lazily allocated array won back, and about 10 bytes per checkpoint entry.

## Two smaller faults

- Blocks after a loss in the middle of the history listed lost sequences as reported spans, which two heuristics did not always
  remove. Reported spans that could be taken for a block's own now go into a second summary of that producer. Old readers accept it.
- Rebuilt rows counted as new producers, so a loss could fill a topic. Their IDs now have a fixed prefix, and a table counts
  the rows of its largest scope. Counting all scopes together failed in 3 of 31,948 runs, which had several losses.

## What is left

The rebuild reads the interval's whole retained history, and its keys wait meanwhile. It was not timed. At
Morrow's size that is about 2 TB for one of 90 streams.
