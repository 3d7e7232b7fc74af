# After an outage, the planner relieved the wrong leaders

**Found by** `OutageBacklogTest`: the drain's longest delay was 24.5 s, against a limit of 24.0 s.

**Cause.** A saturated leader's demand depends on the growth of its delay, which was the difference of two reports 1 s apart. At a delay of 19 s, that difference is mostly noise: one leader's demand factor jumped between 2 and 20.
Two leaders had twice their share of the keys after [the recovery](uneven-drain-after-outage.md), but others got the few free receivers. One of the two kept its keys for 10 s.
The commit that exposed this was not identified. Reverting the demand clamp of ed18fb97 changed nothing.

**Fix.** Above a delay of 2.5 s, `CapacityEstimator` takes a moving average of the growth, with a time constant proportional to the delay. The first plan now relieves both leaders.

| Longest delay of the drain, s | Seed 4 (the test) | Seed 5 | Seed 6 | Seed 7 |
|---|---|---|---|---|
| Before | 24.5 | 22.0 | 18.2 | Not run |
| After | 20.9 | 22.2 | 18.2 | 22.1 |
| The test's limit | 24.0 | 24.0 | 23.3 | 23.8 |

**Rejected.** Relieving only the leaders within 2.5 s of the longest delay gave 22.0 s for seed 4, and added nothing to the moving average.

**What remains.** The fix has not run on real brokers.
