# Rolling a busy stream

## Problem

A roll is a handoff of all of a stream's intervals to a new stream on the same leader. At 1.5 M
records/s it raised the p99 above 200 ms for two seconds ([throughput.md](throughput.md)).

The leader holds an interval's records from the end marker to the open marker. That is three commits in
sequence: the end marker, the seal in the Raft log, and the producer state on a majority. The hold was
about 55 ms, and a data loop that is 80% busy needs four times as long to work off the backlog, during
which every key waits. Streams that were created together also roll together.

## Options

| Option | Result |
|---|---|
| Append to the successor before the seal | Not built. A recovery may seal the old stream elsewhere, so acknowledgements would still wait for the Raft commit, and the successor would hold records that never count. |
| Several files per stream, so that size needs no roll | Not built. Retention, repair and scrub all take a closed stream as their unit. |
| **Hand off a part of the load per second** | Built: `RollSteps`. |

A step moves ranges in hash order until it has 50,000 records/s, or a sixteenth of the stream if that is
more. Each key is held as long as before, but the backlog is that of one step. A stream below 50,000
records/s rolls in one step, as before; at the production peak a broker leads 17,000.

The price is one sealed run and one redirect per step, and no change of the topic's layout during the
up to 16 s of the roll. A single range above the step's rate still moves whole.

## Measurements

One run each, on a 32-core virtual machine whose load average was above 110 from other tests: 3 brokers of 4
pinned cores, 1.2 M records/s of 64 B on 3,000 ranges, one service, and a roll at an age of 13 s. The records
are small so that the disk is not the limit. Windows are 0.5 s long.

| | p99 per window during the roll, ms | In the 2 s before it, ms | Longest delay during it, ms |
|---|---|---|---|
| One step | 45; 28 at the second roll | 8 to 25 | 58 |
| Eight steps | 27 to 62 | 37 to 45 | 116 |

The second run had a far noisier machine, with a p50 of 12 ms instead of 2.6. It shows that the steps work,
and that their p99 is near that of the background. **It does not measure the gain**: the two seconds above
200 ms were not reproduced with small records. In the original runs the first roll also came near the end of
the disk's burst, and a new stream writes its blocks twice until its first checkpoint; a small first step
gives it that checkpoint before most of its load.

**A step can still cost 80 ms.** A full-length `latency.json` with 32 B values and a size limit of 300 MB ran on
a quiet machine, with steps. Its three streams began their first roll in the run's last second. That second had a p50
of 2.3 ms, so other keys did not queue, but a p99 of 72 ms and a maximum of 83 ms, against a p99 of 4 to 10 ms before it.
The first steps moved a third of the ranges together, and their hold was not traced; it is the JVMs' first handoff.
The whole run had a p99 of 6.6 ms and a p99.9 of 63 ms. Shortening the hold itself remains to be done.

## Replaced

The steps, and the allowance of 16 GiB for young streams, are deleted. A roll now holds records for one commit, and does not
show in the p99 ([promised-end.md](promised-end.md)).
