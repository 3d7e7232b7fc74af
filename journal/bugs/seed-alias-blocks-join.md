# A new broker whose seeds are host names does not join while one seed is down

**Found by** an independent model tester, as the case `storage/seed-alias-blocks-join`.

**How it shows.** The members advertised IP addresses, and the new broker listed them as `localhost`, without `cluster-id`. It never joined.

**Cause.** `Discovery.findRefusalReason` compares address strings, and learns which broker an alias names only from that broker's answer.

**Fix.** A seed also counts as a member if both have the same port, and their hosts resolve to a common IP address.

**Test.** `FormationTest.seedThatIsDownCountsAsAMemberIfItResolvesToOne`.

**Left as it is.** `SeedCheck` still compares strings. It stops a starting broker only if most of its seeds answer for another cluster, and its message names them.
