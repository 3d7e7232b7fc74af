# After a restore of whole machines, the lost records lay outside the reported span

An independent model tester found this (`records/03`). `DATA_LOST` named only the seconds between the machines' start and `cluster restore`, and a read of the lost period returned nothing, without an error.

## Cause

Restored machines look rebooted, so they recover their streams at once. Each successor starts at the backup's end, and its open marker has the present time. An ordinary run without records thus covered the lost period,
and the restore marked only what lay above it.

## Fix

A reboot of a shard's majority starts an epoch, which skips stream IDs. A rebuild now removes the streams of all epochs since the topic's last record (`RebuildLosses.removeStreamsOfIdleEpochs`), and their positions become part of the lost run.
That also covers several reboots and handoffs before the command, and empty streams that a size limit has deleted.

Starting each key's loss at its last record would need no epochs. But one quiet range would then stretch the span of every ordinary restore over days. The seal log names the recoveries, but members keep different parts of it.

## Test

`LossReportTest#restoreOfMachinesLosesTheTimeBeforeTheirStart`.

## Cost

For a topic that has had no record since a real power loss, the span of a later restore or rebuild starts before that power loss.

## What remains

The rule changes how a command applies, so it needs feature version 0.4. A backup from before the finalization still restores as in 0.3.0.
A topic that takes a record between the machines' start and the command is not covered either. The manual demands the command before any client connects.
