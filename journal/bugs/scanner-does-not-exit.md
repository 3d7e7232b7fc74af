# The scanner example did not exit without a cluster

**Found by** an independent model tester (case `groups/16`).

**How it showed.** With an empty outbox and no more input, it kept trying to reach the brokers.

**Cause.** It created its producer before it looked at the input and the outbox. For the same reason, it did not report
a failure of its input thread during an outage.

**Fix.** It contacts the cluster only when the outbox has scans, and checks its input after each failed attempt.

**Test.** `ScannerGatewayIT.exitsWithoutAClusterIfTheInputAndTheOutboxAreEmpty`.

**Cost.** None.
