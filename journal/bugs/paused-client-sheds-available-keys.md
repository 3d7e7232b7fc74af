# A paused client failed the sends of available keys

**Found by** a model that tried the product as a new user.

**How it showed.** On an overloaded host, 11,748 of 1,000,000 sends into a new topic failed with `KEY_UNAVAILABLE`, without any fault. It happened in one of five loads, and left no log.

**Cause.** A route counts as unavailable 3 s after a rejection, unless a record has been answered since. A bulk load has a full buffer, and a new topic has handoffs, which reject records.
If the client itself did not run for those 3 s, its next tick shed the records before it had retried. The evidence that other keys were available was counted in ticks, and so had not aged.
That reproduces the symptom. A handoff that really takes 3 s would give the same error, as documented, and the report cannot tell the two apart.

**Fix.** The time by which a tick is late does not count toward a route's failures.

**Test.** `KeyAvailabilityTest#pauseOfTheClientDuringAHandoffFailsNoSend`.
