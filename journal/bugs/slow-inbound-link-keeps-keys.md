# A broker with a slow inbound link was never impaired

**Found by** an independent model tester, as the case `verify5/01-slow-inbound-link-keeps-keys`. [The fix for saturated links](saturated-link-counts-as-impaired.md) introduced it.

**How it showed.** The inbound link of one of three brokers fell to 10 Mbit/s under a load of 4 MB/s. The broker kept a third of the keys, and about 4,000 sends failed with `TIMEOUT` within 81 s.

**Causes.**

1. `ImpairmentDetector.isSlownessExplained` excused every slow check of a target that received 4 Mbit/s. A link that is slower than its load is always full, so it always qualified.
2. A check's share of that link is near the required rate. Some checks passed just before their timeout, which reset the count of failures, ended a verdict, and put off the next large check for 30 s.

**Fix.**

1. A broker gossips the rate at which it receives data. On a saturated link that is about the bandwidth, which no transfer over an equal link can exceed. The rate therefore excuses a slow check only
   if the checker's last transfer to another broker was at most four times as fast. Equal links that are all overloaded keep their excuse.
2. A large check of a target that receives 4 Mbit/s is repeated after 5 s if it passes below 16 Mbit/s. Once a check of such a series has timed out, the later ones need the same excuse.

**Attempts.** With the first part alone, the case failed in one of two runs, and the verdict ended for 8 s in the other. With both, it passed in three of three, with one verdict each, 23 to 26 s after the fault began.
Excusing no lagging follower was not tried: it would miss a slow broker that only leads, as in a topic with one range.

**Tests.** `SaturatedLinkTest.saturatedInboundLinkThatIsMuchSlowerThanTheOthersLosesItsKeys` and `checksThatPassSlowlyOnALoadedLinkEndNoImpairment`.
`producersThatSaturateAnInboundLinkImpairNoBroker` limited only the leader's link, and so demanded this bug. The other links now have the same or three times its bandwidth, and its checkers are idle.

**Cost.** Sends to the slow broker wait for about 25 s before its keys move. A saturated link that is over four times slower than its neighbors' counts as impaired, also if it was built that way.
While checks of a loaded broker run below 16 Mbit/s, each of its checkers sends 1 MiB to it and to its other neighbor about every 5 s.

**What remains,** by reading. A slow link with so few connections that no check times out still counts as overload. With more than three brokers, an impaired broker also stops following.
Its idle link then passes the checks if it carries 4 Mbit/s, so keys return to it until the next verdict.

**Later.** [A broker's check of its own link](../saturated-leaders.md) replaced this fix, and the first two tests now expect a leader weight of 0.
