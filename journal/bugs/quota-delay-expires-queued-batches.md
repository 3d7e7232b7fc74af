# After a refused record, a quota's delay counted against the queued batches

An independent model tester found this by reading.

**How it showed.** A throttled request of a Python or TypeScript producer had a line that failed for good, such as one with `RECORD_TOO_LARGE`. The batches behind it lost up to 30 s of their retry timeout, and could fail at their first error.

**Cause.** The clients took every failed line for one that had waited for its key.

**Fix.** Only a temporary failure counts as such a wait. It must still count, or the repeats of a throttled producer would never end in an outage.

**Test.** `test_quota_delay_of_a_refused_batch_counts_against_no_later_batch`.

**Cost.** None.
