# A rebuild gives up a stream whose end is unknown

The [loss runs](loss-simulation.md) of the simulator found this: 10 of 640 seeds failed, such as 30000019. **It is fixed only in part.**

## How it showed

After the accepted loss of a shard's entries, consumers got `DATA_LOST` for all records of a stream that one or two disks held intact (D2).

## Cause

If a later stream of the same keys survives, but not the closure of this one, the [rebuild](bug-forgotten-topics.md) keeps only what is known to be
committed. The later stream may hold the retries of the rest. A copy knows its committed position only in memory, so after a restart nothing was kept.

## Fix

A position that a majority of the copies holds counts as committed, because every recovery includes it. Eight of the ten seeds then pass.

The first version counted all blocks of each copy. But reconciliation copies the longest log to a majority, so an uncommitted tail could have been
served beside its retries. A copy now reports its position without the blocks that it copied while fenced. That came from a review, not from a seed.

## Test

`StreamEvidenceTest`.

## Cost

None is known.

## What remains

A single copy on a restarted broker still keeps nothing (seed 30000199, and probably 30000277, 30001639 and 30001696). Its files stay, and the loss is reported.
A committed position that is stored with the blocks would limit the loss to the last ones.
`LossSimulationTest#rebuildKeepsTheOnlyCopyOfAStreamWithAnUnknownEnd` is expected to fail.

By reading, a broker that restarts between such a copy and its listing forgets which blocks it copied. An uncommitted tail can then count as committed,
and a record can appear twice if a surviving later stream holds its retry. No test shows this.
