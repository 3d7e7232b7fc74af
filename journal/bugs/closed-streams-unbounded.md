# Closed streams and forced handoffs had no bound

**Found by** an independent model tester, by reading: K29 and L20.

**How it showed.** It was not run. A topic is charged for a week of hourly rolls when it is created, so 2,000 topics with a retention of 30 days would fill the heap in their
second week, and at every later start. A forced handoff with a count of 2^31 - 1 added closed streams and suspended autoscaling for good.

**Cause.** The budget was consulted only by `topic create`.

**Fix.** While the budget is used up, a topic that already has its 168 closed streams rolls by age only four times per retention, and its forced handoffs are abandoned.
Each topic counts as at least 168 closed streams, so that a topic with a long retention cannot take what a young one has been promised. The metadata of closed streams is charged in full to each
member, also in a large cluster. One request may force at most 4,096 handoffs more than the topic has ranges.

**Tests.** `HeapBudgetTest`: `fullBudgetStopsTheHourlyRollsOfATopicWithAWeekOfClosedStreams` and `endlessForcedHandoffIsRefused`.

**Cost.** On a full budget, records are deleted up to a quarter of their retention late. Rolls by size and recoveries still close streams.
