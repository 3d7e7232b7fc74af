# Sealed history and retention

## Problem

A week at peak leaves about 200,000 closed streams. Locate must not scan them, a coordinator must not
contact or visit them periodically, and no clock may delete them early (I2).

## History

History has one row per (stream, run). Splits and merges add none, since they keep the owner.

Three indexes were considered. One list sorted by end position scans far when a quiet interval lies
beside busy ones. Fixed hash buckets store a topic-wide run once per bucket. The one built is a trie
of buddy intervals that stores each run once, at the smallest interval that contains it. The runs of
a node share a hash, so by I1 they are disjoint in position, and one ordered lookup per node answers
a query.

One run on a shared 32-core machine, with 199,911 synthetic closed streams and 90 runs, three
repetitions in one JVM:

| | First | Third |
|---|---|---|
| Locate of the whole hash space | 402 us | 88 us |
| Snapshot encoding (28.7 MB) | 582 ms | 391 ms |
| Snapshot decoding | 678 ms | 350 ms |

That blocked the control loop for about as long as the 500 ms failure timeouts.
[scale-costs.md](scale-costs.md#a-week-of-history) has the fix.

Each replica's completion is committed, once a second in a batch. Keeping it in memory would make
every new coordinator send Close to the whole history. Repair scans the history only when a broker's
condition changes.

## Deletion

A closed stream is deleted when its age since closing exceeds the retention on two clocks: the wall
clock, and the shard's *elapsed time*. Each coordinator continues that counter from its last
committed value with its own monotonic clock, so it never runs ahead of real time. Every command
carries it, and an idle shard commits it every 10 s, or every eighth of its shortest retention.

Deletion raises an interval's floor to the stream's last record, not to the run's end, so a caught-up
cursor on an idle topic stays valid. A run without records raises nothing, and Locate skips the gap.

A stream is kept while an unconfirmed Open overlaps it, because the successor may still have to
derive producer state from its blocks.

## Grace period

A record is never deleted before its retention. It is deleted at the latest after the retention plus:

- the roll age: one hour or a quarter of the retention, whichever is less, but at least 2 s;
- about 2 s for the checks that roll and delete;
- up to 10 s per coordinator change, plus the time without a coordinator;
- any backward step of the coordinator's wall clock since the stream closed;
- the time for which an overlapping range lacks a quorum.

If the only load report of a short burst is lost, the roll can take one more roll age.
