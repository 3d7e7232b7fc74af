# Closing a Python client deadlocked or had no effect, and an exit dropped sends silently

Found by an independent model tester: `field/05` and `field/07`.

**How it showed.** `close()` in a SIGTERM handler never returned. A worker that was closed during a poll joined its group again. Records that were queued at the exit of a process vanished without a message.

**Cause.** A handler runs on the main thread, which may hold the producer's lock or that of the connection pool, and the sender's thread needs both. The worker checked its flag only before its retries. The sender is a daemon thread.

**Fix.** Each wait of a producer uses its condition, which releases a reentrant lock completely. A `send` that resumes after a handler checks whether its line was part of the request, and otherwise adds it to the next. The main thread has a pool of its own, which no other thread and no handler needs. The worker checks its flag before and after each join. A store defers its close until the interrupted transaction ends.

Python flushes open producers at exit, also in a child of `multiprocessing`, and logs their failures. Node.js cannot wait in `process.exit`, so the client reports the count of unacknowledged records.

The first fix missed a producer that a child creates before its target runs, because `multiprocessing` then clears its finalizers. An independent model tester found that.

**Tests.** `test_shutdown.py`, which runs a handler before each line of a send.

**Cost.** During an outage, the exit of a Python process with queued records waits for `retry_timeout`. A client can have one more connection per broker.
