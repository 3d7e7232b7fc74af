# A closed stream stayed at two copies after a disk replacement

**Found by** an independent model tester, on real processes: in 2 of about 50 replacements, and within 9 if the new broker was paused for a second.

**Cause.** `RepairDriver` evaluated a closed stream when the stream changed, and all streams when the brokers' conditions differed between two intervals.
If the broker counted as down just while the stream's marks applied, and as alive at both surrounding intervals, nothing evaluated the stream again.
A rack that was unusable at that instant left two copies in one rack in the same way.

**Fix.** A sweep evaluates 256 closed streams per shard and interval, without end, whenever no scan or candidate is pending. Repair thus follows the present state,
whatever event is missed. A sweep of a million streams takes an hour, so the events stay as accelerators, and an evaluation under other conditions than those
of the last scan now starts a new scan. A full scan per interval was rejected: it takes 0.5 s for a week of history.

**Tests.** `HistoryTest#emptyDiskIsRefilledIfItsBrokerCountsAsDownWhileTheMarksApply` and `#returnedRackGetsACopyIfItCountsAsDownWhileTheMarksApply`.
