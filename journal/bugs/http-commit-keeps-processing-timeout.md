# An HTTP worker's commit did not restart its processing timeout

**Found by** a model that read the code (lead L26). H8 counts the timeout from the last request, but the Java worker behind the gateway counts it from the last poll. A worker with a timeout of 4 s
that sent a commit every 0.5 s got `STALE_BATCH`.

**Fix.** A commit makes the Java worker wait for records, which restarts its timeout. `WorkerRegistry` still closes a worker that sends no request.

**Test.** `test_each_commit_restarts_the_processing_timeout` in `HttpIT`'s Python script.

**Cost.** None.
