# At a round trip of 450 ms, a client never produced or consumed

**Found by** an independent model tester (case `reports/03`).

**How it showed.** `produce` timed out with "silent for 750 ms", and `consume` printed nothing.

**Cause.** The two round trips of a plaintext handshake had 750 ms together, at every attempt.

**Fix.** `ClientNetwork` measures each handshake, and a handshake may take twice the estimate. The estimate is the lower of the latest
samples of two brokers, so one paused broker does not raise it. Control connections supply the first samples, because they stay open
for 5 s after they are given up. Round trips of more than about 1.5 s therefore still fail.

The test, at 1.4 s, showed three more places with the same mistake:

- Receipts arrived after their timeout, which now includes the estimate.
- After 1 s without an answer from metadata, a consumer subscribed at its last stream again, which made it ignore the answer, forever.
  That fallback, and the producer's, now wait for the estimate too.
- A producer alternated between two forwarders, and never tried the direct path. A failed fallback now leads to the direct path.

**Rejected.** A timeout that grows with each failed handshake would also grow for a broker that is down or cut off, and slow the search for a forwarder.
`FallbackPathTest` showed that when failed handshakes counted toward the [backoff](bug-slow-link-makes-no-progress.md).

**Test.** `SlowLinkTest.clientsWorkAtARoundTripAboveTheSilenceTimeout`.

**Cost.** None while handshakes take less than half of the silence timeout, apart from fallbacks that start two handshake times later.
