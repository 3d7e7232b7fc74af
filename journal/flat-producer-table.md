# A flat producer table

## Problem

With 100,000 named IDs, each record is its own section, and producer state took 1,340 of the data loop's 2,460 ns per record, summed over three replicas (`cc5502be`). A profile showed four causes:

1. A lookup followed a bucket and a chain of rows, and the leader's lookups missed the cache one after the other.
2. Each replica parsed every summary into four objects.
3. `PendingSequences` had a map entry and two span sets per producer and block.
4. The row's bitmap was anchored at its first span. One lasting gap, which any restart of a producer can leave, sent all its later records through a `SpanSet` object.

## Options

| Option | Verdict |
|---|---|
| Rows inside the open-addressing array, as in the prototype | Rejected on paper. Scans need dense row numbers that never rise, and empty slots would cost 80 bytes each. |
| Dense rows, and an index of 4-byte slots with hash tags | **Built.** A lookup misses for one slot and one row. The next index is built 16 rows per insertion, so nothing rehashes at once. |
| Pending sequences as a bitmap in the row | Rejected on paper. An unknown producer has no row, several leaders share a table, and the bits must end with their leader. |
| A queue of flat entries per leader | **Built.** A commit only advances its start. |
| Only the older spans outside the row | Rejected on paper. Trimming, reconciliation and pages would each have to combine two parts. |
| The row caches the set's tail, and each other reader writes it back first | **Built.** That code is unchanged, and the span budget stays exact. |

## Measurements

The times are ns per record over three replicas, for one led and two followed blocks of 800 sections, with the caches evicted in between. The machine had 8 cores and a load of 20 to 35. Each value is the median of one run, and the commits alternated.

| Load | `cc5502be` | `6005dadf` |
|---|---|---|
| 100,000 IDs | 1,841, 2,120, 1,895 | 793, 861, 849 |
| The same, without the leader's prefetch | | 868, 1,351, 973 |
| 100,000 IDs, each with an old gap | 3,287, 3,626, 3,812 | 1,415, 1,342, 1,107 |
| 500,000 IDs | 2,622, 2,692, 2,734 | 1,047, 694, 1,013 |

The gain is a factor of 2.2 to 2.9, which **misses** the prototype's 6. The prototype has no watermarks, block versions, span budget or reported spans, and misses the cache once per lookup instead of three times. About half of the remaining time is those misses.
The index, the parser and the pending entries were not timed apart.

Three brokers of 4 cores then ran `scenarios/scale-up.json` with 100,000 named IDs and records of 220 B, on an idle 32-core machine with data in memory. The rate scale was 1.7 for the old commit and 3.4 for the new one, which also has the I/O loops and a new client.

| M records/s | `cc5502be` | `7cd5d4e8` |
|---|---|---|
| Best five seconds | 0.78, 1.11, 1.15 | 1.55, 1.73, 1.80 |
| Last five seconds, in overload | 0.78, 1.11, 1.12 | 1.11, 1.37, 1.76 |
| Within a p99 of 50 ms | 0.70, 1.07, 0.77 | 1.40, 1.25, 1.53 |

That is 1.55 times the rate, and **misses** the goal of twice. No run had a violation, and none was profiled, so the limit is unknown. Brokers used 2.5 of their 4 cores in the two better runs.
The two worse runs waited 7 and 11 s for their host, and their rate fell under overload.

## Checks

`ProducerTableModelTest`, `ProducerRowsTest` and `PendingSequencesTest` compare the classes with simple models. Once, 600 random histories of 3,000 steps also ran on both commits, with small budgets, trims, floors, imports and expiry.
All statuses, versions, budget counts and page bytes were equal.

One answer differs. A sequence that an uncommitted block only *reports* could count as pending before, and does not now. That needs a sequence which is reused with another key, for which nothing is promised.

## Copies at handoffs

A replica of the source stream copied the whole table if its own blocks were 400 ms late, which made both brokers later still. It now waits for as long as its coverage advances.
An export still takes 150 ns per row, and an import 530 ns instead of 630 (one run each). A move between replica sets with 500,000 IDs thus costs each new replica 0.27 s of its data loop.

## What remains

- **The leader still allocates per section:** a `ProducerSummary` and an `IncomingRecord`. Parsing them was 1.3% of the data loop at 80,000 records/s. Held records keep their section, so a reused one would risk a wrong `DUPLICATE` for little gain.
- The leader looks a row up at admission and again at the commit.
- A checkpoint every 5 s encodes most rows of a large table. A longer interval would lengthen the replay after a restart.
- The memory budgets count 80 bytes per row. A row took 96 before, and takes 94 to 101 now while the table grows.
