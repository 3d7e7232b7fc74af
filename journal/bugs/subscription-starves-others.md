# A consumer's first subscription to a stream starved its others

**Found by** a model that read the code (lead L21). A consumer whose keys are at two positions of one stream has two subscriptions. The first took all credit while it had a backlog, so a consumer that was slower than its topic
never got the keys of the second.

**Fix.** The subscriptions that found no credit are served first in the next flush.

**Test.** `SubscriptionFairnessTest`.

**Cost.** A stable sort of a stream's subscriptions in each flush in which one of them is blocked.
