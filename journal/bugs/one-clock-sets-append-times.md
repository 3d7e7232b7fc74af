# One wrong clock put records into the wrong time windows, or between two

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

An independent model tester found this (`reads/09`, `history/06`, `known/K13`, `groups/15`).

## How it showed

- With one broker's clock 5 minutes or 12 hours behind, `--until T` followed by `--from T` missed the records that this
  leader appended in between. Both commands succeeded.
- After a leader's clock had been 6 hours ahead for 2 s, its keys' append times stayed ahead, also under later leaders.
- A `group reset` to a time 3 hours ahead was accepted on a machine whose clock was 6 hours ahead, and the group skipped new records.

## Cause

A single wall clock stood in for a position. A leader took positions from its own. A window ended at the lesser of `until`
and the barrier, although later records could still enter it. A reset asked only the client's clock whether it was in the future.

## Fix

**Positions come from the median of several clocks** (`ClusterClock`). Each SWIM acknowledgement carries its sender's wall
clock. With the times of the probe and of the answer, that bounds the peer's clock relative to the local monotonic one. A
broker clamps its own clock to the median of those bounds, so correct clocks are used unchanged, and a local step is outvoted at once. Of two
middle values the earlier counts, since a position that is behind catches up and one that is ahead stays. A broker that has
just started defers its first assignment until it has two samples, for at most 1.5 s. Coordinators use the same clock.

**A time counts as past only when the brokers' positions have passed it** (`StartResolver`). If the client's clock or the
coordinator's says that `from` or `until` has passed, every barrier must reach it. The client waits for that, and fails with
`TIMEOUT` after its request timeout. This also covers a single broker, and a majority of wrong clocks. A start without an end first compared only with the
coordinator's clock, which was [a bug](slow-clock-without-majority.md). A group's start is checked in the same way
whatever the client's clock says, key by key, and is refused with `INVALID_ARGUMENT`.

**A window that the append times cannot answer is refused** (`AppendTimeCheck`). If most of the clocks are ahead at once, no broker
can tell that from the passing of time, and positions stay ahead after the correction. A read with an end sees that in its
barriers. It then fails with `INVALID_ARGUMENT`, unless its times lie in streams that were sealed before the jump.

That check first also refused a start without an end when it happened to take a barrier, which random seed 6102 showed. It then applied only to reads with an end,
until [every start by time took a barrier](slow-clock-without-majority.md).

**A broker's HTTP clients do not use a clock that its peers have outvoted.** They first did, and an independent model tester got 504 for a
future `until` from a broker that was 6 hours ahead. `ClientConfig.maxTimeNanos` now bounds the local clock, and the gateway sets it from
`ClusterClock.getMaxTimeNanos`. No tie counts there: if the slow clock won it, a refusal would become a gap between windows. A Java or
command-line client whose own clock is ahead still fails, because it cannot tell that from brokers that are behind.

**One peer does not outvote the local clock.** The earlier of two clocks first counted, so a broker that had reached only a slow peer
took that peer's time, as the same tester showed (`ClusterClockTest#singleWrongPeerLeavesACorrectLocalClockUnchanged`). A broker with
samples of fewer than two peers now takes [its peer's median](slow-clock-without-majority.md), or else uses its own clock.

## Options that were dropped

- Letting the barrier carry `until`, and raising the position to it. A leader cannot tell a past time from a future one
  by its own clock, so any reader could have pushed a topic's append times ahead. It would also have left a running
  consumer from `at(now)` skipping a slow leader's records.
- One-way samples from heartbeats. A heartbeat that waits out a pause of 20 s in a socket buffer looks like a slow clock.

## Test

`WrongClockTest` and `ClusterClockTest`. `StreamSwitchTest#clockStepPastThePromisedEndPutsNoRecordAboveIt` now steps
enough clocks for the step to count, and asserts that it did.

## Cost

A read from or until the present waits for as long as the client's clock is ahead of the brokers', and fails if that exceeds its
request timeout. An HTTP request has the clock of the broker that serves it, unless a majority of the clocks is behind that.

## What remains

Once real time has passed the wrong append times, nothing marks them any more: windows then have no gap or overlap, but
those records are in a later window than they belong to. Records that a slow majority has stamped are in an earlier one, which
`WrongClockTest#recordsOfASlowMajorityLieInTheWindowOfTheirAppendTime` shows as an expected failure.

No fix exists for that. Take two runs, in which time zero is a record's append:

| | Before | Between | After |
|---|---|---|---|
| Wrong | All brokers' clocks are 12 h behind. | They stop, are corrected, and start at once on rebooted machines. | A client reads from minus 1 h, and needs the record. |
| Right | All clocks are right, and the record is appended 12 h earlier. | The brokers are down for 12 h. | A client reads from the same time, and must not get it (C7). |

Every clock reading, disk and message of the brokers and the reader is the same in both, so any answer is wrong in one, and a refusal would refuse every start by time after every outage.
Without a stop, the brokers could see the wall clock jump against the monotonic one. A suspended machine shows the same, and a slewed correction shows no jump. A producer's clock is
no better evidence, since one wrong client could then make a healthy topic refuse reads. Only a trusted source of time would tell the runs apart.

A client whose clock is 6 hours ahead gets `TIMEOUT` for an `until` that is 1 hour in the future. It sees exactly what a correct client sees of brokers that are 6 hours behind,
and returning at once would there leave a gap between windows. So it must wait or refuse in both, and its error names the clocks.
`WrongClockTest#futureUntilIsNotWaitedForByAClientWhoseClockIsAhead` is expected to fail.

The simulator's random clock fault steps one broker, which is now outvoted, so random runs see fewer jumps of positions than before.
