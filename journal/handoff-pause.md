# The pause of a handoff, and a kill with 500,000 producers

**Problem.** On 90 brokers with 100,000 active producers, 0.3 to 1.5 s passed between an end marker
and its open marker. The interval's keys wait for all of it.

## Where the time went

Six data planes ran in virtual time. The source's broker applied 50,000 records/s of random
producers, a third of them in the interval that moved. Each coordinator step was a delay of two round
trips plus 2 ms. Tasks take no time there, so the figures count round trips and bytes, not CPU. The
pause runs from the End command to the committed open marker. Each row is one deterministic run.

| Producers | Round trip | Pause before | Copied in it, per replica | Pause after | Copied in it, per replica |
|---|---|---|---|---|---|
| 1,000 | 2 ms | 16 ms | 13 kB, 1 page | 17 ms | 13 kB, 1 page |
| 100,000 | 2 ms | 19 ms | 114 kB, 2 pages | 16 ms | 22 kB, 1 page |
| 500,000 | 2 ms | 37 ms | 569 kB, 9 pages | 16 ms | 20 kB, 1 page |
| 1,000 | 20 ms | 123 ms | 21 kB, 1 page | 123 ms | 21 kB, 1 page |
| 100,000 | 20 ms | 325 ms | 726 kB, 12 pages | 125 ms | 153 kB, 1 page |
| 500,000 | 20 ms | 1,082 ms | 3,212 kB, 49 pages | 125 ms | 128 kB, 1 page |

The Open copied every row that had changed since the Prepare's scan *began*, one page per round trip.
A larger table means a longer scan, and so more changed rows. Two more causes showed in the code, and
are not in this experiment: rows that the source had itself imported counted as changed, and the
target encoded all imported rows again for its state log before it answered.

## Options

| Option | Verdict |
|---|---|
| Repeat the incremental scan until the Open | Rejected on paper. After a rack loss every broker imports while it is a source, so each would forward the imports of the others, and the scans would never get smaller. |
| Send the summaries of the source stream's blocks | Rejected on paper. It reads whole blocks, or needs a buffer per stream with a bound and an expiry, and a few fast producers repeat in every block. |
| Scan only the rows that the source's own blocks touched | Built. It costs one more version per row. |

The parts were measured only together:

- A Prepare scans all rows, then scans block rows until one page suffices, at most three times.
- An Open scans block rows, in pages of 256 KiB. If coverage is still missing, it scans all rows.
- The two kinds of scan have separate cursors, so an Open does not queue behind another Prepare.
- An import appends the rows that it changes to the state log at once. A checkpoint appends only block
  rows, so a seal waits for about 16,384 of them plus one tick's worth at most.

**Costs.** The bytes of a whole handoff did not fall: 2.8 MB before and 2.9 MB after per replica, at
100,000 producers and 20 ms. They moved out of the pause. A replica of both streams copies nothing,
and the replacement of one follower does not wait for the new one; that was true before, and now has a
test.

On a heavily loaded machine, with 500,000 rows, an import took 1.0 to 1.3 µs of CPU per row both
before and after, and an export 0.1 µs. Pages of 512 KiB, the first choice, could thus hold the data
loop for 25 ms, so they were halved. Full scans keep pages of 64 KiB. The list of rows in change order
gave way to the block version, so a row still takes 72 bytes, and a sweep finds idle producers. Adding
a summary took 1.7 to 2.1 µs before and 1.4 to 1.8 µs after, which is within the noise.

On nine 2-core machines with 100,000 producers, through a surge and a rack loss, the pause was then 70
to 500 ms (one run, with pages of 512 KiB). It was not traced there. In one broker's profile of that
run, row lookups were 22% of the data loop's 472 samples, and checkpoints 7%.

## Why it is safe

Coverage must never run ahead of the rows, on the wire or on disk (I5).

| Rule | Argument | Mutation |
|---|---|---|
| A block scan claims only the coverage that this process derived from blocks | Every summary of those blocks gave its row a block version. The reader has the rows through its cursor's version, and gets the later ones. | `block-scan-claims-only-block-coverage` |
| A block marks a row even if it adds nothing | An import may have brought the sequence first, and the reader has not seen that import. | `block-marks-unchanged-row` |
| A replay claims only the positions that it read | It skips positions that imports or the state log cover, and those rows have no block version. | `replay-claims-only-read-blocks` |
| A checkpoint of block rows claims the whole coverage | Each change came from a block or from an import. Imported changes are earlier in the log, which becomes durable in order. A compaction keeps what was appended while it ran. | `imports-are-stored`, `compaction-keeps-appended-pages` |

The condition for an open marker is unchanged: durable coverage from position 0 on a majority. A
block scan that leaves a gap therefore costs time, never a duplicate. For the same reason a broker may
forget all but the last span of its block coverage, which bounds it.

Reading the code showed an older fault: a cursor moved past a page before its import, so a scan that
resumed after a malformed page claimed coverage without its rows. It now starts over.

## The kill

The first guess, that producer state delays the recovery, was wrong. These are timestamps from a
shortened `producers.json` (kill at 36 s, 3 brokers of 4 cores, 8 cores for the generator), on a
machine that other work kept busy. Times are milliseconds after the kill, one run each.

| Run | Records/s | Survivors see the reset | Open marker | Clients see their connection close | Longest delay |
|---|---|---|---|---|---|
| Before these changes | 50,000 | 152 | 255 | Not traced | 1,532, with the generator 540 late |
| Block scans | 50,000 | 153 | 222 | 100 to 550 | 557 |
| The same, generator overloaded | 50,000 | 207 | 301 | 150 to 700 | 1,688, from a backlog of 1,200 |
| The same, generator profiled | 25,000 | 193 | 262 | 150 to 700 | 606 |
| And control connections kept | 25,000 | 150 | 204 | 150 to 550 | 522 |

The brokers need 55 to 105 ms, of which durable coverage is 20 to 30. The rest is the dead process:
its first sockets close after 100 to 200 ms, and its 1,300 others one by one. A bare JVM with 1,300
sockets showed the order, newest first, but took only 50 ms for them; why the broker's take longer was
not established. A consumer whose connection is old hears last, and all its keys wait: at 504, 586
and 651 ms in three of these runs. It then needed about 30 ms, unless the generator was overloaded.

Each producer also replaced its control connection, because it took any closed connection as a sign
of a failed rack. A reset says nothing about other brokers, so only silence does that now. New
connections fell from 1,000 to 316. The last two rows do not measure the effect on the delay, because
in the last one the consumer did not read from the killed broker.

**Still open.** The target of 500 ms is missed. Survivors could announce a recovered interval on their
produce connections, which would free producers at about 250 ms. A consumer that reads everything from
the dead broker has no such connection, and depends on the reset or on its silence timeout.

## A saturated source

On 90 brokers with 500,000 producer IDs, a few percent of the keys fell 30 s behind ([run](ninety-brokers.md#release-030)). Ten data threads were still 40 to 60% busy after the load had ended, with few packets.
The table above had stopped at a round trip of 20 ms. Keys leave a broker when it is saturated, however, and its loop is then 100 to 500 ms late. A copy of 15 MB took 240 such round trips.

`LargeTableCopyTest` copies 500,000 rows, of which 50,000 change per second, in virtual time. Each cell has the seconds of the Prepare, the seconds for which the Open pauses the keys, and the megabytes sent.
The coordinator drops a Prepare after 10 s, which this test leaves out.

| Variant | Round trip of 20 ms | 100 ms | 300 ms |
|---|---|---|---|
| Before | 4.5; 0.1; 19 | 28; 1.2; 36 | 101; 60; 171 |
| Only a longer wait before another source is asked (500 ms) | | 28; 1.2; 36 | 101; 60; 110 |
| Only pages that grow with the round trip, up to 1 MiB | | 2.2; 0.2; 17 | 8.7; 0.6; 70 |
| Both | 1.6; 0.1; 16 | 2.2; 0.2; 17 | 8.7; 0.6; 46 |

With a wait of 500 ms, the handshake still caused a second copy at 300 ms, so a Prepare waits for 1 s. Several pages in flight were rejected on paper, because each request needs the row at which the previous page ended.

An import now looks up 32 rows at once, as a block does. On a busy machine, that took 240 to 350 ns per row instead of 840 to 1,170 (eight copies each). Followers therefore copy 10 MB/s instead of 5.
The cost is that a page of 1 MiB holds the target's loop for about 10 ms. Below a round trip of 13 ms, pages keep their size.
