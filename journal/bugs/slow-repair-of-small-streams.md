# Repair copied only 8 small streams per second

**Found by** an independent model tester, as `known/K24`: 30 s after `declare-lost`, 162 of 401 streams with 10 records each were not repaired.

**Cause.** A shard runs at most 8 repairs. Each kept its slot until its completion mark was committed, and `ClosureDriver` commits marks
once per second.

**Fix.** `RepairDriver` frees the slot when the receiver reports its copy complete. The marks are still committed once per second, and
the lost replica is still dropped only after its replacement's mark.

**Test.** `RepairRateTest`. Without the fix, 76 of about 100 streams remained after 4 s.

**Cost.** A repair of small streams proposes more Raft commands per second. The limits on concurrent copies and on bytes are unchanged.
