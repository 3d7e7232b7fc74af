# The Java client kept refusing keys after their outage

An independent model tester found this, in two cases.

**How it showed.** One key's records filled half of the send buffer during its outage. Another key then failed with `KEY_UNAVAILABLE` long after its own outage or failover had ended.

**Cause.** Only an answered record makes a route available again, but the route's new records were shed before they were sent. Old failures expired only while no record of the whole topic waited.

**Fix.** A route forgets its failures after 2 s without a new one, if no record waits for that route.

**Test.** `RecoveredKeyTest`.

**Cost.** If such a route is still unavailable, its records take buffer space for 3 s again before they are shed. A key can still be refused for about 2 s after its outage.
