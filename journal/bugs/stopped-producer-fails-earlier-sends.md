# A stopped producer failed its earlier sends too

**Found by** two independent model testers, by reading.

**Cause.** With `stopOnFailure`, `TopicSender` failed every waiting record of a stopped producer, also those before the failure, but sent the one that became a route's probe without that check.
If the records of a key waited in two overlapping intervals, an older one could fail and a newer one be stored (J2). No run has shown that gap.

**Fix.** Only records after the earliest failed one are stopped, and the probe gets the same check as any other record.

**Test.** `StopOnFailureTest#earlierWaitingRecordsOutlastTheFailureOfAnotherKey`.

**Cost.** None.
