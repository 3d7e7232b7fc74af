# A Flink job's watermark stopped after a token rotation

**Found by** an independent model tester, on real processes.

**How it showed.** The tasks restarted with the new token and read on, but no timer of an idle topic fired again, and nothing was logged.

**Cause.** The enumerator outlives task restarts. It kept its client with the old token, and ignored the failures of its barriers.

**Fix.** After a failed barrier, it logs a warning and connects again through the supplier. A second tester saw by reading that an exception of the supplier then failed the job, so that now keeps the old client until the next failure.

**Test.** `CursorEnumeratorTest` failed without the fix.

**Cost.** While some keys are unavailable, the enumerator connects again after each request timeout.
