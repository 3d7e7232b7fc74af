# After the brokers' clocks had been ahead, a stopped group had an exact lag of 0

An independent model tester found this (`groups/18`).

## How it showed

All brokers ran with clocks 6 hours ahead, and were then corrected. A record that had been uncommitted for 20 s gave
`lagSeconds` 0 with `lagExact` true.

## Cause

Positions never decrease, so append times stayed ahead. `LagProbe` subtracted them from the coordinator's wall clock, and
clamped the result at 0. A coordinator whose own clock was behind understated every lag in the same way.

## Fix

If the topic's end is more than 4 s ahead of the clock, positions tell neither a record's age nor which record is the oldest.
A group with any uncommitted record then reports the retention as an upper bound, as it already did for a cursor at the start
of the topic. A group without one still reports an exact 0. The coordinator's clock is now
[the median of several](one-clock-sets-append-times.md).

## Test

`WrongClockTest#lagIsAnUpperBoundWhileAppendTimesAreAhead`.

## Cost, and what remains

While append times are ahead, lag alerts also fire for groups that are only slightly behind. A record that is still uncommitted
when real time reaches its append time is aged from that time, which understates its lag: nothing records when it was really appended.
`WrongClockTest#lagIsNotUnderstatedOnceRealTimeHasReachedTheAppendTimes` shows that, and is expected to fail.
