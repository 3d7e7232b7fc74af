# Tests changed with the planner's stability

These changes answer objections 1 to 4 of [the second review](independent-review-2.md). The tests of 0.4.0 were given a weight, and their successors must also detect the slow broker. 0.4.0's controller had 2 s for that, which is added to their times.

| Test | Change |
|---|---|
| `SlowBrokerTest` | The limit is 1.5 times the earlier p99 again. The result is 13 ms after 10 ms. |
| `CapacityPlacementTest#brokerThatIsSlowOnceAMinuteSaturatesLessAndLessOften` | It must pass, with the original condition. Its relaxed copy is deleted. |
| `#halfSpeedBroker...` | The share is final after 2 + 4 s, and no range moves in the next 300 s. |
| `#verySlowBroker...` | It has lost 90% of its keys after 2 + 2 s. The later checks stay. |
| `#continuousForcedSplits...`, `#slowReplacements...` | Both have a lower bound again, and intervals as wide as the original ones: 3,000 to 4,500, and 3,000 to 6,500. They lie lower than the original ones, because a broker at half speed that still follows leads less than half. |
| `#backlogsOfRepeatedPauses...`, `#repeatedBurstsOfCpuWork...`, `#brokerThatInheritsABacklog...` | New. They replace the tests of pauses, bursts and inherited backlogs of `LeaderWeightControllerTest`, with their durations and utilizations. |
| `SaturatedLinkTest#saturatedInboundLinkThatIsMuchSlower...` | The weight must be at most 50%, and the keys on another leader, in every second from 13 to 25. **The weight of 0 is not restored,** because the planner never assigns it. |
| `#checksThatPassAgain...` | The weight must be at most 25%, instead of 50%. It was 0 in 0.4.0. |
| `FakeBroker` | It reports its utilization as its busy time too. |
| Random seeds | Half of the faults `SLOW_CPU` make records expensive instead of slowing the core, and half last 5 to 20 s. Half of the reliefs are followed by an outage of the planner's broker, unless the run is serial. The seeds from 19,000,000 on are new. |
| The mutation `slow-broker-gets-smaller-share` | Only a line of its context changed. |
