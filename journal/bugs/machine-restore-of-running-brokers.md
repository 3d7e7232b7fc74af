# After a restore of running brokers, the lost records lay outside the reported span

A model fixer found this by reading, after [the fix for restored memory](machine-restore-with-memory.md). A read of the lost period returned nothing, without an error.

## Cause

Brokers that resume from a snapshot of their processes continue their streams. The next barrier or handoff marker has the present time, so an ordinary run spanned the lost period. The earlier fixes removed only whole streams without records.

## Fix

After a restore that no disk has detected, the rebuild ends every run at the topic's last record (`RebuildLosses.trimRunsAfterLastRecord`). No client connects before `cluster restore`, so that record precedes the snapshot, whatever the brokers did afterwards.

## Test

Both variants of `LossReportTest#restoreOfRunningBrokersLosesTheTimeSinceTheLastRecord` fail without the fix. No real machine was resumed from a snapshot.

## Cost

After a restore of whole machines, the span of an idle topic starts at its last record, and that of a topic without any record starts at time 0. The rule needs feature version 0.4.
