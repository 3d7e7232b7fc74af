# Sealing a handoff before its end marker

## Problem

Of the handoffs in a rack cut, 79% only replace a follower ([rack-cut-handoffs.md](rack-cut-handoffs.md)). Each held its keys
from the end marker to the open marker: one commit, a report, a Raft commit, an assignment, a fetch of producer rows, and their fsync
on a majority. The coordinator is in the middle of that chain, and it is slowest exactly when many handoffs run.

## Options

| Option | Result |
|---|---|
| Switch at a marker and report afterwards (the design's proposal) | Not built. The successor would own positions that the metadata gives to the source. A recovery must then find the marker in a log, recover two streams as one, or discard a successor with blocks. Deletion, reconciliation and every checker would need provisional ownership. |
| Change a stream's replica list in place | Not built. A new follower needs the whole file, and `RecoveryRule` would need joint quorums. It does not help rolls. |
| Freeze positions at E until the seal arrives | Not built. Append times would lag, so a start by time would miss records. |
| **Promise a future position, and seal there first** | Built. |

Positions are clock readings that only the leader assigns, so it can promise "no record of this interval at or above E" and keep
serving until its clock gets there. The coordinator's work moves out of the pause, also when the leader changes. The metadata
always tiles the plane before any block depends on it, and the design's three rules become ones that existed already:

| Rule of the design | Here | Test |
|---|---|---|
| The successor is committed first. A recovery seals at the marker or discards the successor. | The seal is committed too, and stands. A recovery of the source only decides which of its blocks count, since a run may end above its stream's end. | `PromisedEndTest`, `StreamSwitchTest#sealStandsWhenTheLeaderFailsBeforeTheMarker` |
| The successor has no effect until the marker is committed. | It has no block until then. Coverage through E comes only from the committed marker or the source's closure (I5). | `ProducerFailureTest#retryWaitsWhileProducerStateIsLoading` |
| A new follower leads only with coverage, and the old stream is kept until a majority has it. | Every leader needs coverage. An Open stays pending until a majority has it durably, which keeps its sources. | `StreamSwitchTest#newFollowerLeadsOnlyWithTheProducerStateOfTheSource` |

The one new rule is that no block passes a promised position, even after a clock step. `model/handoff.pml` has it.

Records no longer wait for the followers' producer state either. That wait protected nothing: a recovery of a stream with a
pending Open already inherits the Open's sources. It also shortens each failover by an fsync.

## Costs and limits

- Records that arrive while the end marker commits wait for that commit. Appending them at once would need the design's
  conditional successor, or a set of the keys with uncommitted records. Consumers could not get them earlier than that commit anyway.
- A handoff takes 500 ms longer, or 100 ms with a change of leader. Its ranges cannot split meanwhile.
- If the coordinator fails between the assignment of the End and the seal, a few milliseconds, the keys wait from E until its successor has sealed.
- A successor's first positions are up to 4 ms ahead of the clock, and up to 500 ms if the source fails before its marker.

## Failures on the way

- Routes that named the target right after the seal would make a new client wait until E. They name the source until its marker is confirmed.
- A target that polled for coverage from the seal on would scan whole tables for 500 ms. It asks the source to answer when E is committed.
- Four of the first 300 seeds failed in `SealChecker`. An accepted loss divides a sealed run into a surviving and a lost part, which
  only this change makes common. The checker now compares the outer bounds.
- On 90 brokers, a leader that was paused at its end marker delayed the handed-off keys by 3.45 s. Before this change its recovery
  would have dropped the handoff. By the code, the target asked the paused leader first, and then copied a follower's whole table in pages of 64 KiB.
  It now skips a silent source, and scans only the follower's block rows. The simulator's tables are too small to show this.

## Measurements

`latency.json` with `--rate-scale 0.6` (300,000 records/s of 216 B, 3,000 ranges, one service), a fsync delay of 2 ms, no events and a
retention of 16 s, so that each stream rolls every 5 s. It ran on 3 brokers of 4 pinned cores of an idle 32-core AMD EPYC virtual machine,
alternately, with 14 s measured after 14 s of warm-up. Both versions roll in one step. All runs had 0 violations. Times are in ms.

| | Boundary p99 | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| Before (`9ece99d`) | 18.7, 20.5, 14.9 | 10.0, 9.2, 9.3 | 24.3, 24.7, 20.9 | 37, 33, 38 |
| After (`63bd4e2`) | 8.8, 9.1, 8.9 | 10.0, 9.3, 9.5 | 14.8, 13.1, 13.4 | 20, 17, 17 |

The p99 within 0.5 s of a roll is now below that of the whole run.

## The coordinator's cost in a failover

On 90 brokers, a new coordinator took 3 to 5 s for 30 recoveries. The guess was that recoveries are expensive per range. The real
coordinator with the fake brokers of its unit tests (32,768 ranges, 1.5 M records/s) was sampled under `-Xint`, which stands for code
that a new coordinator has not compiled. These are milliseconds of thread CPU time, one run each, on a busy machine.

| In the first 2.2 s after the loss of a rack | ms |
|---|---|
| Reading load reports | 963 |
| Evaluating splits and the layout | 313 |
| Applying the 30 recoveries | 90 |
| Fences, replies and assignments | 110 |

The guess was wrong: the recoveries queue behind steady per-range work, at each of their steps. While recoveries run, the coordinator now
keeps only each stream's latest load report and evaluates nothing, for at most 3 s. From the cut to the last recovery, with commands delayed
by 0.4 s, its CPU time fell from 518 to 280 ms. Deferring the reports removed 265 ms, and computing successors per run 31 of 81 ms.
A recovery still visits each range, to set its segment start and list it for the new leader. That is under 2 ms per stream in the interpreter, and was left.

That was only half of the cause. On 90 brokers, each recovery still took 1.0 to 2.1 s on a new coordinator, and 1.3 to 2.9 s on a warm one.
The fake brokers have no clients, whose repeated lookups reached 6,600 per second. In a later run, in which brokers also
coalesced those lookups, the 30 recoveries took 0.18 to 0.46 s each. Each figure is of one run.

## A follower's copy of producer state

An import takes about 3 ms of the data loop per 64 KiB page, and pages followed each other after one round trip. No record waits for a
follower now, so it copies 5 MB/s per source, which by that figure is a quarter of its loop. A leader's copy is not paced. The gain was not measured alone.
