# A health request during a transfer of leadership reported unavailable metadata

**Found by** `SaturatedLeaderTest`, when a change of the replication window moved one of its health requests into a transfer.

**How it showed.** The health named the registry and shard 0 as `METADATA_UNAVAILABLE`, and had no advisories. Both had a new coordinator 16 ms later.

**Cause.** `RequestRouter` sends a health request again when it learns of another leader. The former leader's refusal came first, and ended the call.

**Fix.** For 300 ms, that refusal makes the router ask again at its next tick or change of leader.

**Test.** `SaturatedLeaderTest#healthNamesTheSaturatedInboundLinkOfALeaderThatKeepsItsKeys` fails without the fix. It reaches the race only through its seed.

**Cost.** A health request that meets a change of leader takes up to 300 ms longer.

**Still open.** An independent model tester saw `unavailable` in 39 of 19,024 responses during rolling restarts. A leader that has already accepted the request answers "lost its coordinator during the request", which the router does not repeat.
`cases/outages/health-unavailable-during-planned-transfer` is expected to fail.
