# One acceptance gave up records for damage that came later

An independent model tester found this (`operator/07`), and the lead L3.

## Cause

The acceptance named a process, and covered every unreadable block that this process ever found. An accepted loss of metadata covered
every older closed stream for good.

## Fix

A wait for an unreadable block carries a damage ID, of the stream and its present closure. The acceptance stores the IDs that health reports
at that moment, and nothing is cut at an unreadable block without its ID. An accepted loss of metadata covers only streams of which
no block is left, which is what a lost deletion leaves.

## Test

`DestroyedCopiesTest#acceptanceCoversNoDamageThatIsFoundLater`. The narrower rule for lost metadata has no test of its own.

## Cost

Damage that is found after the command, or in a shard that had no leader then, needs another command. An accepted lost disk still
covers copies of the same stream that a later start finds truncated.
