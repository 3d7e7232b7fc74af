# A token's produce quota failed its reads of other topics

**Found by** an independent model tester, on real processes.

**How it showed.** While a client had 4 MiB of throttled records, its reads with an end failed after 30 s with "some keys are unavailable", at the health `ok`.

**Cause.** Barriers shared the produce connection, which the broker stops reading during a quota pause.

**Fix.** After its first quota pause, a client sends barriers on connections of their own (`BarrierConnections`). Queries of sequences stay behind their records.

**Test.** `QuotaTest.produceQuotaDoesNotDelayTheEndOfAnotherTopic` failed without the fix.

**Cost.** A throttled client that also looks up ends has a second connection to each leader.
