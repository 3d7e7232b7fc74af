# A throttled Java client shed no records of unavailable keys

**Found by** an independent model tester, by reading.

**How it showed.** In the client's simulation, a client with quota pauses and one unavailable key filled its send buffer, so sends to its healthy key failed with `BUFFER_FULL`.

**Cause.** A key whose probe waits for the quota only looks unavailable, so `RecordShedder` did nothing during any pause.

**Fix.** During a pause, it sheds the records of routes whose failures prove the outage: at least three, over more than 3 s, without an answer, and the last one within 2 s.

**Test.** `RecoveredKeyTest#unavailableKeyIsShedDuringQuotaPauses`. `#recoveredKeyWhoseProbeWaitsForTheQuotaIsNotShed` fails if a pause sheds every route that looks unavailable.

**Cost.** None. If each pause exceeds 2 s, the records are shed only after each failed probe.
