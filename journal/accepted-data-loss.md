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

## What is left

- The rebuild reads the interval's whole retained history, and its keys wait meanwhile. It was not timed. At
  Morrow's size that is about 2 TB for one of 90 streams.
- A loss in the middle of the history has blocks after it. Their reported spans are removed by two rules: the
  block's own sequences are at or above its lowest unresolved one, and a report without records is longer than
  the block. A short report, or one from a stall at the time of the loss, can pass both, and a retry of those
  records is then answered `DUPLICATE`. Separating own and reported spans in the block format would close this.
  This path has no test on real processes.
