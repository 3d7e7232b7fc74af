# One scheduler for handoffs and repair

## Problem

Six limiters paced a shard's handoffs, in four classes, and none knew how busy a broker was. `HandoffWindow` inferred
congestion from a handoff's duration, which means nothing now that a handoff under one leader [waits for 0.5 s by design](promised-end.md).
Repair copied 50 MiB/s per broker at any load, five times a broker's replication at the peak.

## Design

Policies propose handoffs with a priority. `HandoffScheduler` starts them within a rate per receiving broker and a count per
shard, which both follow the [reported headroom](utilization.md). The values are in [docs/design/placement.md](../docs/design/placement.md).
A waiting handoff names its target's leader, not its stream, because streams are replaced while it waits.

The first version ran 12 or more handoffs at a time at any load. On 90 brokers at 1.5 M records/s, it restored the rack spread at 3,000
to 8,000 ranges/s, with a p99 of 200 to 600 ms. A busy shard now runs 3 at a time. The price is that a stream stays in two racks for longer.

In one run with that limit (`85f4234b`), the p99 was mostly 110 to 200 ms while followers were replaced, which took about 26 s after the return.
The leaders were not yet balanced 47 s after it. The counts suggest that one cold broker made all new leaders take five steps, so a warm one now takes its share at once.

## Each old heuristic

The kept ones were switched off one at a time, with the real coordinator and fake brokers in virtual time
(`AutoscalingTest`, `LargeClusterPlacementTest`). That shows layouts and counts, but no latency.

| Heuristic | Without it | Outcome |
|---|---|---|
| `HandoffWindow`: six constants, growth and halving | Spread returns in the same 6 s, with at most 12 handoffs at once | Deleted |
| 64 rolls per interval; the `deferrable` flag; the target limit in `SlowStart` | No test's result changes | Deleted |
| `RollSteps`; a 16-fold size limit for young streams | A busy stream rolls whole, at 1 GiB. Both only shortened a pause that is gone. | Deleted, by reasoning |
| 8 replacements per second and broker | | Now the scheduler's rate for an idle broker |
| Waiting for the rest of a returning rack | Its first broker gets 20 replicas instead of at most 12; the mean is 3 | Kept |
| `FollowerBalance` | A broker keeps 9 replicas instead of at most 7 | Kept. Its limit fell from 6 to 4, since replacing a follower pauses no key. |
| A layout waits 2 s after a join | Two brokers that join 1 s apart need two layouts | Kept |
| `SlowStart` | Not repeated. It took the boundary p99 from [234 to 46 ms](surge-latency.md). | Kept |
| `ExcessShedder` | Not repeated. [One more leader moved most ranges](scale-costs.md). | Kept |
| A stream lives for two intervals | No test's result changes, but none has a size limit that is reached every second | Kept |

## Both survivors take over

A recovery gave a whole stream to one survivor. After a rack cut, half of the remaining brokers then led twice their load just when the
backlog arrived, and handed off [5,560 of 35,000 ranges](rack-cut-handoffs.md) a second later. A busy stream is now divided
between both survivors, at the middle of its ranges. That needs no load estimate, which a new coordinator lacks.
With 30 fake brokers, all 20 leaders are within 10% of their share, without any handoff (`DividedRecoveryTest`).
Both successors have the same three brokers, so only one new follower copies the producer state. Drains divide streams too.
On 90 brokers, no range was handed off in the 6 s after a cut, and the longest delay was 2.3 s. The division was not timed alone.

## Urgent handoffs drop others

A range has one operation at a time, and a Prepare takes seconds on a cold or saturated broker. In a rolling restart of nine real
machines, one stopping leader was not handed off within its 0.9 s, and was recovered. A layout for the previously restarted
broker was running, and the same schedule fails with fakes. A drain now drops such Prepares first.

## Work that did not finish

A simulator seed moved one range of an idle topic back and forth 240 times. It moved to its buddy for a merge, and the next layout took
it back before the merge. A layout now leaves out a move that only separates ranges which are about to merge. Those handoffs also starved
repair, which had strictly the lowest priority. One copy per broker is now always admitted.

The audit found a forced handoff that timed out after a rack cut. It waited for a topic without operations, and paced healing always had
one running. It now waits only for other forced handoffs.

## One backoff and one deadline

`runtime.Backoff` has both retry schedules, doubling and proportional, and `runtime.TickDeadline` replaces the tick
counters of seven classes. The clocks were not merged. `consensus` does not depend on `runtime`, and `LocalBroker` derives its periodic
tasks from whole ticks. `CoverageFetcher`, `TransferClient`, `TopicRouter` and `IngressGroups` still count by themselves.
