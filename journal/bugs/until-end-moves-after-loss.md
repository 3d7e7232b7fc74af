# After `DATA_LOST`, `consume --until-end` printed records that were sent after its start

**Found by** an independent model tester. Commit ab1abc30 has it too.

**How it showed.** The command started before an accepted loss, and wrote into a slow pipe. It also printed 100 records that were sent meanwhile (C8). Nothing was skipped or repeated.

**Cause.** The command replaces its consumer after a loss, and the replacement determined a new end.

**Fix.** The replacement gets the end of the first consumer, as an HTTP event stream's does. It costs nothing.

**Test.** `CursorFileSourceTest#consumerAfterALossKeepsTheEndOfTheFirst` fails without the fix.
