# An HTTP worker got `DATA_LOST` again after it had committed the error

An independent model tester found this (`interfaces/13`).

The commit of the error's `batchId` only cleared a flag in the gateway, so the next rewind returned to before the loss. A group's first batch
after a loss is now always empty, and the gateway commits that batch. `HttpDataLossIT#workerGetsTheErrorUntilItCommitsIt` shows it. The cost
is one empty batch.

A later independent model tester read that this batch need not be empty if a new assignment arrives between the two polls. The commit of the error then covered records that the caller never saw.
The gateway now rewinds in that case, and the commit covers nothing (`HttpWorkerTest`). The caller may then get the error once more.
