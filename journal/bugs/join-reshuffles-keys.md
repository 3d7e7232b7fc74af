# A rolling deployment reshuffled the keys

Found by an independent model tester: `groups/10`. With 16 workers, 6 of 32 joins and leaves also moved up to a third of the keys between
the other workers, although such moves are promised at most every 15 s.

Each step fragments the slices, and `SliceLayout` replaced them all at a count of intervals, without regard to the periodic alignment.
`SlicePlanner` now allows one alignment of either kind per group in 15 s. Only beyond 4,096 intervals, a quarter of the limit on a
cursor, does it align at once. The cost is a larger cursor during a deployment.
`GroupBalancerTest.joinsDefragmentSlicesOnlyOnceInFifteenSeconds` shows it.
