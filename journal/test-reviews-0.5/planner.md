# Tests changed with the placement planner

The planner never gives a working broker a weight of 0. Each assertion of that weight therefore had to change, and the first two rows are weaker in consequence.

| Test | Change |
|---|---|
| `SlowBrokerTest` | **Weaker:** the p99 after the relief may be twice the earlier one, instead of 1.5 times. It is 17 ms after 10 ms, because the slow broker keeps 4% of the keys. It expects six leaders instead of five, and now also no further handoff. |
| `SaturatedLinkTest#saturatedInboundLinkThatIsMuchSlower...`, `#checksThatPassAgain...` | **Weaker:** they expect a weight from 1 to 50%, instead of 0. The first reads it after 12 s instead of 25 s, when its load has ended. Both require that the keys are on another leader at the original time. |
| `LeaderWeightControllerTest` | Deleted with its class. `CapacityPlacementTest` checks the outcomes with brokers of a limited capacity: the share of a slow broker, a burst, a general overload, recovery and relapses. |
| `LeaderWeightPlacementTest` | Renamed to `CapacityPlacementTest`. Its tests set a capacity instead of a weight, so they include the estimate. |
| `#slowBrokerLeadsItsWeightsShareAndIsThenLeftAlone` | Replaced by `halfSpeedBrokerGetsAboutHalfTheWorkAndIsThenLeftAlone`. It allows one correction of under 2% of the keys, and then none for 240 s. |
| `#saturatedBrokerLosesAllRolesWithoutARecovery`, `#saturatedBrokerStillFollowsIfItsRackHasNoOther` | Replaced by `verySlowBrokerKeepsSomeKeysAndIsNotRecovered`. A saturated broker now always follows. |
| `#nothingMovesWhileAllBrokersAreSaturated` | Replaced by `nothingMovesWhileEqualBrokersAreAllOverloaded`. |
| `#saturatedLeaderWithFarFewerKeysThanItsPeersReceivesMore` | Replaced by `recoveredBrokerRegainsItsShare` and `unequalBrokersNearTheirCapacitySettleWithLoadOnEach`. `OutageBacklogTest` is unchanged. |
| `#continuousForcedSplitsDoNotPreventALayout`, `#slowReplacementsOfFollowersDoNotPreventALayout` | Replaced by `...DoNotPreventRelief`, with the same timing. They require that the backlog has ended, and bound the slow broker's rate from above. |
| `#producerStateIsNotCopiedFromTheSlowLeaderFirst` | It runs for 4 s instead of 2 s, which now include the detection. |
| `LargeClusterPlacementTest#compactionMovesAFewRunsAtATimeAndKeepsEveryLeader` | Its brokers are down for 15 s instead of 5 s. The shorter outages no longer produced the fragments that the test requires. The assertions are unchanged. |
| The mutation `slow-broker-lowers-weight` | Replaced by `slow-broker-gets-smaller-share` and `backlog-prevents-merges`. |
