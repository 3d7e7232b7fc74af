# A lookup needs a link to its key's leader

**Found by** an independent model tester, on real processes at ba537330.

**How it showed.** The packets from one of three brokers to the clients were dropped. That broker led the topic, and had its quorum. `produce` and `consume --key --until-end` succeeded through the other brokers.
`get` failed with `TIMEOUT` after 30 s, in both of two runs. While a quorum exists, a failure should show only as delay.

**Cause.** `KeyLookup.advance` asks only the leader's address for the active run. Producers and barriers fall back to a forwarder, but lookups do not.

**Fix.** See [the four fixes](lookup-availability.md).

**Test.** `cases/reads/lookup-needs-link-to-leader`. It passes if a follower's packets are dropped instead.
