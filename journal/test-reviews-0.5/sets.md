# Tests changed with the replica sets

| Test | Change |
|---|---|
| `ReplicaSelectorTest#followerLoadIsEvenAndRacksAreDistinct` | Stricter: each broker has exactly 3 replicas, instead of 2 to 4. |
| `ReplicaSelectorTest#leaderUsesFewReplicaSets` | Replaced by `leaderUsesItsReplicaSet`, which expects one set instead of 2 to 4. |
| `ReplicaSelectorTest#independentChoiceUsesManyReplicaSetsInDistinctRacks` | Deleted with its switch. `temporaryFollowersAreSpreadOverTheRackOfTheMissingMember` checks the spread of a failed broker's replicas. |
| `LowBandwidthTest` | Stricter: it runs for 40 s instead of 25 s ([bug](../bugs/connection-checks-fail-each-other.md)). |
| `ScriptedRun#getOwner` | It skips the streams of other topics. `HandoffAnnouncementTest` had compared a stream of its second topic, which happened to have the expected replicas. |
| `RetryAfterStateLossTest#survivingStateIsUsedOnceItsHolderAnswers` | A new leader that holds the state now has other holders as its followers, so nobody asks them. Each holder must still be asked if the leader is no holder, and the test now requires such a seed. Its seeds and outcomes are unchanged. |
| `GroupBatchSizeTest` | The held stream is on the three brokers without the topic's first stream, instead of on 0 to 2. That stream is now wholly on 0 to 2, and a rewind reads it. The assertions are unchanged. |
