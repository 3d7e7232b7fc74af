# At a round trip of 450 ms, a client never produced or consumed

**Found by** an independent model tester (case `reports/03`).

**How it showed.** `produce` timed out with "silent for 750 ms", and `consume` printed nothing.

**Cause.** The two round trips of a plaintext handshake had 750 ms together, at every attempt.

**Fix.** `ClientNetwork` measures each handshake, and a handshake may take twice the estimate. The estimate is the lower of the latest
samples of two brokers, so one paused broker does not raise it. Control connections supply the first samples, because they stay open
for 5 s after they are given up. Round trips of more than about 1.5 s therefore still failed; see below.

The test, at 1.4 s, showed three more places with the same mistake:

- Receipts arrived after their timeout, which now includes the estimate.
- After 1 s without an answer from metadata, a consumer subscribed at its last stream again, which made it ignore the answer, forever.
  That fallback, and the producer's, now wait for the estimate too.
- A producer alternated between two forwarders, and never tried the direct path. A failed fallback now leads to the direct path.

**Rejected.** A timeout that grows with each failed handshake would also grow for a broker that is down or cut off, and slow the search for a forwarder.
`FallbackPathTest` showed that when failed handshakes counted toward the [backoff](slow-link-makes-no-progress.md).

**Test.** `SlowLinkTest.clientsWorkAtARoundTripAboveTheSilenceTimeout`.

**Cost.** None while handshakes take less than half of the silence timeout, apart from fallbacks that start two handshake times later.

## Round trips of several seconds

**Cause.** `ControlClient` gave a handshake at most 1.8 s, so every attempt used a new connection. It closed that after 5 s, before the three
round trips to a response had passed. A refusal such as `TOPIC_NOT_FOUND` counts only on the current attempt's connection, so none ever counted.

**Fix.** Its timeouts grow by twice the lowest of the last 16 handshake times. While calls wait, a replaced connection stays open
for two handshakes more, and the oldest may finish its handshake within the request timeout, which supplies the first sample.

**Rejected, by reasoning.** The estimate from two samples would also follow a pause or a healed partition, and delay the next failover.

**Test.** `SlowLinkTest.clientsWorkAtARoundTripOfSeveralSeconds`, at 2, 3 and 4.5 s. Before the fix, records passed at 2 and 3 s, but the
refusal did not. At 4.5 s, no producer could be created.

**Cost.** A client that reaches no broker keeps one more socket open.

**What remains.** A handshake must end within the transport's limit of 10 s, which allows a round trip of just under 5 s, or 3.3 s with TLS.
Only the simulator ran these round trips, and without groups, whose default session timeout is 3 s.
The simulated network has no such limit, and the same test passes there at 6 s. On real sockets, X10 promises the limit.
