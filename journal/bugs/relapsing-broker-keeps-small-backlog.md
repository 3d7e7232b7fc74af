# A broker that is slow once a minute kept a small backlog

**How it showed.** Commit ec03307e relaxed `CapacityPlacementTest.brokerThatIsSlowOnceAMinuteSaturatesLessAndLessOften` from any backlog to one of 0.1 s, without listing the change. An independent model tester found that by reading.
With the original condition, all of the last six minutes had a backlog, where two are allowed.

**Cause.** The broker's capacity rose by 3% per second, so its keys returned in steps. The first step left it 1% above what it could carry when slow. That backlog was too short for a saturation, so no hold began.
It was long enough to double the layout's tolerance, so no further step came either.

**Fix.** A recovered CPU gets its keys back in one move. A relapse is then a clear saturation, which doubles the hold.

**Test.** The original test passes, and the relaxed copy is deleted.
