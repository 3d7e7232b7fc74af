# Health counted the copies of a stream that had just closed

**Found by** an independent model tester. About 5 s after a follower's restart, health was `ok` while it held 88 of 400 acknowledged MB.

**Cause.** The restart closes the follower's open streams. For 2 s after a closure, `HealthScan` counted every running replica as complete, so
that a roll would not show as a finding. By reading, a new coordinator made the same mistake with open streams: until a leader's first status,
it assumed that no follower had failed.

**Fix.** A copy counts only after a report. The scan waits for those reports, until 500 ms after a closure, and a new coordinator repeats a scan
that would refuse a stop after its first second. The 2 s remain only for the verdict `unavailable`, where a running majority proves one whole copy.

**Test.** `CopyEvidenceTest`.

**Cost.** A health request may take 500 ms longer. A replica that needs more than that to confirm a closure shows as `under-replicated` meanwhile.

**Lead L2** (`safe-to-stop` counts unchecked copies, and replicas without producer state) was already fixed when this was written. The tests are
`RecoveryTest.stopIsUnsafeIfOnlyAnUncheckedClosedCopyRemains` and `ProducerStateCopyTest`.
