# `produce` withholds the lines of a range that has failed over

**Found by** an independent model tester, as the case `known/idle-range-stays-unavailable-in-produce`.

**How it shows.** One range had no quorum, and another failed over while `produce` had no line for it. Its next line waited for the whole
timeout. The case depends on timing.

**Cause.** Only a waiting record clears a route's failures, and `LineDispatcher` withholds the lines of a route that has failures.

**Fix.** `TopicSender` reports a route as unavailable only while it has waiting records. The next line of an idle route is therefore sent, and shows whether
the route works. Forgetting the failures of idle routes was rejected, because they also keep the client from [shedding in a total outage](shedding-in-total-outage.md).

**Test.** `KeyAvailabilityTest.idleRangeThatFailedOverIsAvailableWhileAnotherIsNot`.

**Cost.** None.
