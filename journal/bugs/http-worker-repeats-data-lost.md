# An HTTP worker got `DATA_LOST` again after it had committed the error

An independent model tester found this (`interfaces/13`).

The commit of the error's `batchId` only cleared a flag in the gateway, so the next rewind returned to before the loss. A group's first batch
after a loss is now always empty, and the gateway commits that batch. `HttpDataLossIT#workerGetsTheErrorUntilItCommitsIt` shows it. The cost
is one empty batch.
