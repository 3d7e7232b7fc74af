# Two outages of one topic blocked a client's healthy keys every 3 s

**Found by** an independent model tester, on real processes.

**How it showed.** Two streams lost their quorums 10 s apart. Sends to healthy keys then blocked for 1.9 s of every 3 s.

**Cause.** It is a regression of [an earlier fix](recovered-keys-stay-refused.md). The records of the route that did not count as unavailable yet filled the allowed half of the buffer, so all records of the other route were shed. That route then forgot its failures, and the two changed roles.

**Fix.** Each unavailable interval keeps its oldest record as a probe, at first within 1/32 of the buffer. A first attempt shed these probes last instead of never, and the tester's case still failed.

**Test.** `RecoveredKeyTest.secondUnavailableKeyDoesNotFillTheBufferAgain` failed without the fix. The first record of `recoveredKeyIsNotShed` is now too large for a probe, so that it still tests a route without one.

**Cost.** A probe fails only at its send timeout.

**Larger records.** Another independent model tester showed that records above 1/32 of the buffer still had the bug. The probes may now take a quarter of the buffer, which is within the half that unavailable keys keep anyway.
The same test fails without that for its larger records. While other clients of the process need the memory, the limit stays 1/32.
`recoveredKeyWhoseProbeRemainsIsNotShed` has the earlier input of `recoveredKeyIsNotShed`, whose loss that tester had noted.

**Failed attempt.** A record of any size was kept only once its route's failures were about to expire. By then the other route had filled the buffer, so no record arrived to become the probe.

**Still open.** By reading, the bug remains if one record of each unavailable interval adds up to over a quarter of the buffer, as with 17 intervals and records of 1 MB by default. Topics with unavailable keys divide that quarter equally.
A fix needs a probe without a record, which can also end a route's failures.
With two intervals and a buffer of 1 MiB, records of up to 200 KB pass, and those of 240 KB fill the buffer even without a limit for probes. `RecoveredKeyTest#recordsAboveAQuarterOfTheBufferDoNotFillItAgain` shows that, and is expected to fail. No test has many intervals.
