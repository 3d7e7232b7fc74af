# Two impaired brokers mark a healthy one as impaired

**Found by** an independent model tester, as the case `reports/two-faulty-checkers-blame-healthy-broker`.

**How it shows.** The certificates of brokers 0 and 1 of six expired. Health also named broker 2. Half of the brokers then counted as impaired,
so none drained, and sends failed.

**Cause.** The [connection checks](impaired-broker-keeps-keys.md) introduced the false verdict. A broker's checkers are its two predecessors by ID, and
`ImpairmentDetector` counts the reports of checkers that are impaired themselves.

**Fix.** The gossip says whether any peer passes a checker's checks. The reports of a checker without a pass count only if no check passes anywhere.
That alone would leave broker 1 with one checker, so each broker now checks its neighbors in both directions, up to the first that passes. Without any
pass it goes at most two brokers far, so that a congested network gets few more checks.

**Two bugs of that fix.** Another independent model tester blocked new connections to two brokers of three. The healthy one then had no pass, so its reports were ignored, and health was `ok`.
The same tester set a wrong MTU on one rack's uplink. That rack's brokers passed each other, went around the whole ring, and blamed every broker.
A checker is now *reliable* if its checks end with a pass on both sides, and at most half of the brokers fail them. One of the two reporting checkers must be reliable, unless none is anywhere.

**Test.** `ImpairedBrokerTest.brokersThatFailInBothDirectionsImpairNoOtherBroker`, `healthyCheckerWithoutAPassStillCounts` and `minorityThatPassesItsOwnChecksImpairsNoOtherBroker`.

**Cost.** Impaired brokers with adjacent IDs are found about 5 s later for each of them. While all checks fail, a broker makes four of them, and not two.
