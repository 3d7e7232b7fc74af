# Sends failed with `KEY_UNAVAILABLE` while all keys were unavailable

**Found by** an independent model tester (case `writes/03`).

**How it showed.** A client had once sent a record to a second topic. While no broker ran, it failed 10,000 sends that should have blocked.

**Cause.** `RecordShedder` took a route without failures for an available one, although the client had sent nothing on it.

**Fix.** Records are shed only within 2 s of a commit by some leader. When the records of failing routes fill a quarter of the buffer and no
acknowledgement arrives, `AvailabilityMonitor` sends a `LEADER_PROBE` to the leaders of the other routes. That is a barrier which needs the
produce right, and whose answer has no position. Probes that stay unanswered for 2 s mean a total outage.

**Rejected.** Acknowledgements alone are too little evidence: the full buffer blocks the very sends that would supply them. An open
connection is no evidence either, because its leader may lack a quorum.

**Tests.** `KeyAvailabilityTest.idleRoutesDoNotHideATotalOutage`, and `unavailableTopicLeavesBufferSpaceForAnIdleOne` for the opposite mistake.

**Cost.** A new frame type, and up to 16 short connections per second from a blocked client. Probes are direct, so idle keys
that a client reaches only through a forwarder count as unavailable, and its sends then block instead of failing.
