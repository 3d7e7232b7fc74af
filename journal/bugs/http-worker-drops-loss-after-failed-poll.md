# An HTTP worker forgot a loss if its next poll failed

An independent model tester found this by reading. It was not seen on real processes.

**How it showed.** After `DATA_LOST`, the gateway polls once more for the empty batch whose commit passes the loss. If that poll threw, the caller got its error instead of the loss, and a later empty poll could commit past it.

**Cause.** `HttpWorker.pollBatchAfterLoss` caught only a further loss.

**Fix.** After any failure of that poll, the worker rewinds and reports the loss.

**Test.** `HttpWorkerTest.lossIsReportedAlthoughTheFollowingPollFails`.

**Cost.** In that case, the caller gets the loss twice.
