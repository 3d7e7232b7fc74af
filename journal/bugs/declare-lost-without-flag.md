# `declare-lost` retired a majority, or the wrong disk, without a warning

An independent model tester found this (`operator/08`, `known/K12`, `known/K11`).

## Cause

The command demanded `--accept-data-loss` only if every other awaited broker was running or already lost. It thus assumed that a broker
which is down returns with all its writes, and two concurrent commands each assumed that of the other's broker. It also retired the
present disk of any broker that missed one probe, although the operator might mean an earlier one.

## Fix

The flag is demanded whenever a wait for that broker may end in a loss, whatever the other brokers do. No order of two commands can
then pass, so the check needs no lock. Health also reports that for a stream whose recovery has not started. For a silent broker
with earlier disks, the command retires only those, and a second one retires the present disk.

## Test

`OldDiskTest#lostMajorityContinuesOnlyWithAcceptedDataLoss`, whose first declaration used to succeed, and
`#declarationAboutAPausedBrokerRetiresOnlyItsEarlierDisk`.

## Cost

While two of three brokers are down, neither can be retired without the flag. Retiring one ended no wait anyway. A broker whose disk was once
replaced needs the command twice.

## The answer came before a second copy

The command answered once its own broker had stored the declaration. If that broker then failed, the retired disk could serve again
(P12). It now waits until another broker shows the same declarations, unless none is reachable
(`OldDiskTest#answeredDeclarationOutlastsTheBrokerThatAnsweredIt`). That costs about 100 ms.

## What remains

The check could not see the streams of a shard without a leader. [A later fix](declare-lost-with-unknown-streams.md) closed that gap.
