# A health request during a transfer of leadership reported unavailable metadata

**Found by** `SaturatedLeaderTest`, when a change of the replication window moved one of its health requests into a transfer.

**How it showed.** The health named the registry and shard 0 as `METADATA_UNAVAILABLE`, and had no advisories. Both had a new coordinator 16 ms later.

**Cause.** `RequestRouter` sends a health request again when it learns of another leader. The former leader's refusal came first, and ended the call.

**Fix.** For 300 ms, that refusal makes the router ask again at its next tick or change of leader.

**Test.** `SaturatedLeaderTest#healthNamesTheSaturatedInboundLinkOfALeaderThatKeepsItsKeys` fails without the fix. It reaches the race only through its seed.

**Cost.** A health request that meets a change of leader waits for the next one, for up to 2 s.

**A second cause.** An independent model tester saw `unavailable` in 39 of 19,024 responses during rolling restarts. A leader that had already accepted the request answered "lost its coordinator during the request", which the router did not repeat.
A new coordinator also holds a health request for a while, so the limit of 300 ms was too short. The router now repeats the request after either answer, for 2 s.
`RoutingTest#healthRequestsSurviveAPlannedChangeOfCoordinator` fails without that.
