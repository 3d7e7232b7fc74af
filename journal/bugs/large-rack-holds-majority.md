# One large rack of three held the majority of every shard

**Found by** an independent model tester.

**How it showed.** With racks of 7, 1 and 1 brokers, health was `ok`, and the loss of the large rack stopped all 17 Raft groups. Racks of 6, 1 and 1 survived it.

**Cause.** `GroupPlanner` gave every cluster of nine or more brokers groups of five, even if three of them had to share a rack.

**Fix.** With three or more racks, a group has five members only if no rack holds three of them.

**Test.** `GroupPlannerTest.oneLargeRackOfThreeHoldsNoMajority`.

**Cost.** Such a cluster's groups tolerate one failed member, and not two.
