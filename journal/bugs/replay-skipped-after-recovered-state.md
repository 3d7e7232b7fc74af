# A restore stored resends twice if producer state had ever been recovered

An independent model tester found this (`seeds/02`). After a recovery of lost producer state and a later restore, the resends of surviving records were stored again, without any `DATA_LOST` for them.

## Cause

`LostHistory` and `ReplayProgress` both kept markers in `Coverage` from position 2^62 on. A recovery's marker covered 78% of the replay windows. A scope with such a window computed a huge progress, read no block, and declared its empty rows complete.

## Fix

`ReservedPositions` is the one table of these regions, and checks that they are disjoint. The markers of recoveries and of complete scopes stay where they were, and the windows move between them.
A span that is longer than its window counts as no progress.

Tables of 0.3.0 need no conversion. Their old windows are ignored, so a replay that was running at the upgrade starts again. A broker of 0.3.0 ignores the new windows.

## Test

`ReplayProgressTest`, which includes the marker as 0.3.0 wrote it.

## Cost

Two scopes of one key share a window with a chance of 2^-27 instead of 2^-29. Lost producer state at a position after the year 2061 never counts as recovered, so its keys wait for `acknowledge-loss`.

## What remains

A replay that 0.3.0 has already skipped left rows that are marked complete. Nothing tells them from correct ones, until the next restore or loss replays those keys.
