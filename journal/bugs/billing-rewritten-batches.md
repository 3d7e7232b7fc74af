# The billing example never committed with `reWriteBatchedInserts`

**Found by** an independent model tester.

**How it showed.** With that driver option, a batch with two charges of one account was retried for good.

**Cause.** The driver merges the batch into one `INSERT ... ON CONFLICT`, which may not change a row twice (SQLSTATE 21000). The example took
that for a failure of the database.

**Fix.** It bisects such a batch, as it does one with bad data. A single record cannot cause that error, so none becomes a dead letter.

**Test.** `BillingIT.billsOneAccountTwiceInABatchThatTheDriverRewrites`.

**Cost.** With that option, batches take more statements.
