# `flush()` returned normally after a failed send

**Found by** an independent model tester (case `writes/02`).

**How it showed.** A flush was interrupted or timed out, a send then failed, and the next flush returned normally.

**Cause.** The abandoned flush stayed in the queue and took the failure. The first of two concurrent flushes did the same
to the second, and so did a flush that preceded the failed send.

**Fix.** `FlushTracker` gives a failure to every flush that waits for its send. If the last of them was cancelled, or
its latest wait ended by an interrupt or a timeout, the next flush throws the failure. Checking only whether the future is
done was not enough, because `get(timeout)` leaves it incomplete.

**A gap of that fix.** Another independent model tester sent a refused record right after `flushAsync()`. The earlier flush took the failure in 55 of 200 rounds,
because its boundary was set when the I/O thread ran it. Each call of `flush` now ends an epoch on the calling thread, and a failure belongs to the epoch of its send.

**Test.** The first seven tests of `FlushTest`.

**Cost.** Each unresolved record takes 8 more bytes.
