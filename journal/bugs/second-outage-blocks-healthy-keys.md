# Two outages of one topic blocked a client's healthy keys every 3 s

**Found by** an independent model tester, on real processes.

**How it showed.** Two streams lost their quorums 10 s apart. Sends to healthy keys then blocked for 1.9 s of every 3 s.

**Cause.** It is a regression of [an earlier fix](recovered-keys-stay-refused.md). The records of the route that did not count as unavailable yet filled the allowed half of the buffer, so all records of the other route were shed. That route then forgot its failures, and the two changed roles.

**Fix.** Each unavailable interval keeps its oldest record as a probe, within 1/32 of the buffer. A first attempt shed these probes last instead of never, and the tester's case still failed.

**Test.** `RecoveredKeyTest.secondUnavailableKeyDoesNotFillTheBufferAgain` failed without the fix. The first record of `recoveredKeyIsNotShed` is now too large for a probe, so that it still tests a route without one.

**Cost.** A probe fails only at its send timeout.

**Still open.** Another independent model tester showed that records above 1/32 of the buffer still have the bug. `cases/outages/large-records-still-block-healthy-keys` is expected to fail.
`recoveredKeyWhoseProbeRemainsIsNotShed` has the earlier input of `recoveredKeyIsNotShed`, whose loss that tester had noted.
