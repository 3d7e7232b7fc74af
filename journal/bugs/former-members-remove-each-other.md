# Two former members kept each other from leading a shard whose voters were rolled back

The simulator found this with seed 38980219 at commit `cb2c2400`. All three voters of a shard were rolled back or damaged, just after two other members had been removed. The loss was accepted, and the shard never elected a leader. The status named no command.

## Cause

Only the two former members had the latest log, and each needed the other's vote. With that vote, each also sent a removal notice, which ended the candidacy. Members with equal logs withheld that notice only if the voters were declared lost, and these were still running.

## Fix

A former member sends no removal notice to a candidate with an equal log and a lower ID. That candidate can then win, and still removes the higher one.

## Test

`RaftMembershipTest#formerMemberDoesNotRemoveALowerOneWithAnEqualLog` fails without the fix.

## Cost

None. In a group with a leader, the members still send their notices.
