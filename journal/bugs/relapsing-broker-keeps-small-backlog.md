# A broker that is slow once a minute keeps a small backlog

**How it showed.** Commit ec03307e relaxed `CapacityPlacementTest.brokerThatIsSlowOnceAMinuteSaturatesLessAndLessOften` from any backlog to one of 0.1 s, without listing the change. An independent model tester found that by reading.
With the original condition, all of the last six minutes have a backlog, where two are allowed.

**Cause.** Not diagnosed. That commit accepts an incremental layout that is less even than the compact one whenever it adds leaders, and lets ranges split during a backlog.

**Fix.** None yet.

**Test.** The original test is back, and is expected to fail. The relaxed form is a separate test.
