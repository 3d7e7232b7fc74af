# A contended host lost all its streams, as if its disk were slow

**How it showed.** On 90 brokers at a steady 1.5 M records/s, 78% of the ranges were handed off within 100 s in which the planner moved nothing. The samples show seven brokers falling to no stream at all, ten times in all.

**Cause.** By elimination, since those handoffs were not logged: a write delay above 40 ms for half a second. The delay included the log thread's waits for a core, and those brokers' hosts withheld CPU time.
Each eviction moved three streams away and back, with copies of producer state.

**Fix.** The waits for a core are subtracted, and an eviction needs an accumulated delay. See [planner-stability](../planner-stability.md).

**Test.** `NoisyPlacementTest`. Its model moved 85% of the keys per minute without the fix. No test covers the subtraction.
