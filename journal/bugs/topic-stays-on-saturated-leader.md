# A topic without autoscaling stays on a leader that its own load saturates

**Found by** a model that read the code, against A16. [A trial move](../saturated-leaders.md) fixed it.

**How it shows.** In the simulator, the leader of the only stream has 3% of the other brokers' CPU speed. After 30 s it reports a utilization of 94%, still has its full leader weight, and still leads.
At 2% of that speed, the stream does move.

**Cause, from reading.** Only a lowered weight moves such a topic. `LeaderWeightController` keeps the weight of a broker that is busy because it leads more than the others, since
rebalancing relieves that one. A topic without autoscaling is not rebalanced. A move helps only if another broker is faster: among equal brokers, the same load saturates the next leader.

**Test.** `SlowCpuTest#topicWithoutAutoscalingLeavesTheLeaderThatItSaturates`.
