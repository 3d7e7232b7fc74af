# A new coordinator reported a backup's age 54 ms too low

**Found by** seed 47002366, whose clocks differ by up to 200 ms. It is open.

**How it showed.** A shard's last restore point was taken at 79.581 s, and its coordinator then crashed. The successor's reports implied 79.635 s. A record that was acknowledged at 79.602 s was missing after the restore, although that age covered it.

**Cause.** Until its first point, a coordinator subtracts its predecessor's wall time from its own. In the trace, the two brokers used times that were 43 ms and 98 ms behind the true one.
The successor's own clock was 97 ms ahead, so its time was probably the brokers' median. `CoordinatorSkew` allows only for the error of that own clock, and therefore excuses nothing here.

**Fix.** None was attempted. The error is bounded by the disagreement of the clocks, which the known issues list as a cause of a wrong `restorePointAgeSeconds`. The checker is unchanged.

**Test.** In 0.4.0, its seed was an expected failure of `LossSimulationTest`.

The faults that 0.5.0 added to the random runs changed the schedule of that seed, which now passes. The bug is not fixed, and needs a scripted test.
