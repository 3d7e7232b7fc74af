# `declare-lost` without the flag retired the only copy in a cluster that had grown from one broker

An independent model tester found this while rechecking [the fix for unknown streams](declare-lost-with-unknown-streams.md). The cluster lost power before its history was copied, and its first broker returned late.
The proposed command had no `--accept-data-loss` and succeeded, and 40 of 1,000 acknowledged records remained. Release 0.3.0 has the bug too.

## Cause

`LossProof` assumed that every acknowledged record is on two brokers. A stream of a one-broker cluster has one replica until the repair copies it.

## Fix

While a shard does not report its streams, the proof also fails for a broker if the registry names no other founder. No cluster can shrink below three brokers, so only a sole founder can have held a stream alone.

## Test

`LossAdviceTest#soleFounderNeedsTheFlagWhileTheShardsWait` fails without the fix. `LossDemandChecker` allows the refusal for unknown streams for broker 0 of a scenario with one founder.

## Cost

Only the shard knows that the copying has ended, so that broker needs the flag for good while a shard has no coordinator.

## What remains

`Sender.disk_intact` describes the start of a process. The proof therefore ignores blocks of the other holder that a read or the scrub has found damaged since. That was found by reading, and has not been reproduced.
