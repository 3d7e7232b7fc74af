# After a raised retention, a named producer's retry was stored twice

**Found by** an independent model tester, on real processes and without a fault.

**How it showed.** A range moved to a broker and away again. The topic's retention was then raised, and the range returned after the old idle timeout. The producer's 100 retries were all appended again.

**Cause.** Only the replicas of open streams learn a raised retention. The broker with only closed copies removed the producer's row after the old timeout, and its next incremental copy of the table skipped that unchanged row.

**Fix.** A row is removed only after a lookup that all leaders have answered. Their replies now carry their idle timeout, and the longest one applies. Telling closed copies the settings would have missed a broker that is cut off.

**Test.** `RaisedRetentionTest`.

**Cost.** One field in the lookup's reply. Release 0.3.0 discards it, which `FormatChecker` now permits. While all leaders run 0.3.0, the bug remains.
`RaisedRetentionTest#producerIsKeptIfTheLeadersOmitTheirIdleTimeoutAsThePreviousReleaseDoes` shows that by removing the field from the replies, and is expected to fail.

**Since 0.5.0.** Release 0.5.0 does not run beside brokers of 0.3.0, so the remaining part is gone.
