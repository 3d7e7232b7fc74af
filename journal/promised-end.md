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
