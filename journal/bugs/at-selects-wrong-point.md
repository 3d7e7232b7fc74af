# `--at` selected a wrong point after a rollback or a clock step

Independent model testers found both (`recheck-archive/08`, `operator/01` of the recheck).

**How it showed.** `--at` a time during a rollback to 0.3.0 restored a point from before the rollback. After a brief backward step of the clocks, `--at` an earlier time restored the state of the step, without a topic that had been deleted in between.

**Cause.** A chain put the series without a header before all others. The selection took the last written point whose time was low enough, which assumes that times never decrease.

**Fix.** A series without a header follows those that do not name it as an ancestor. `TimeSelection` looks for the positions at which the points' times pass `--at`. It takes the last, unless that encloses an earlier one whose point is over a minute closer.

Storing the maximum of the clock and the previous time was rejected: a brief forward step would then hide hours of points.

**Tests.** `BackupChainTest#timeSelectsAPointOfASeriesWithoutAHeaderBetweenTwoOthers` and `#timeSkipsThePointsOfALaterBackwardClockStep` fail without the fixes. `TimeSelectionTest`.

**What remains.** The points of a backward step are still selected if the shard wrote no point after the clocks had passed `--at` again, or if their time is within a minute before `--at`.
