# One acceptance gave up records for damage that came later

An independent model tester found this (`operator/07`), and the lead L3.

## Cause

The acceptance named a process, and covered every unreadable block that this process ever found. An accepted loss of metadata covered
every older closed stream for good.

## Fix

A wait for an unreadable block carries a damage ID, of the stream and its present closure. The acceptance stores the IDs that health reports
at that moment, and nothing is cut at an unreadable block without its ID. An accepted loss of metadata covers only streams of which
no block is left, which is what a lost deletion leaves.

An accepted lost disk still covered a last copy that a later start found truncated: 16 of 20 records were given up unasked. A truncation now needs the
stream's damage ID, unless every surviving copy reports that it only lags.

**Wrong guess.** The first fix demanded the ID for every short copy. Two unit tests failed, and that was blamed on their fake declarations. `AcceptedDataLossIT` then hung under load:
the last copy had merely missed the stream's end, and restarted after both acceptances. Its missing blocks were exactly those that the operator had given up. Both tests are unchanged again.

## Tests

`DestroyedCopiesTest#acceptanceCoversNoDamageThatIsFoundLater` with `#acceptanceCoversNoLaterTruncationOfTheLastCopy` and `#acceptanceCoversALastCopyThatOnlyLagsAndReturnsAfterIt`. The narrower rule for lost metadata has no test of its own.

## Cost

Damage that is found after the command, or in a shard that had no leader then, needs another command. Health names the broker that holds the copy.
