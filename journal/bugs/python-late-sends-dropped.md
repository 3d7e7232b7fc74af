# Python dropped the sends that followed its flush at exit

An independent model tester found this by reading.

**How it showed.** A record was dropped without a message if it was sent from an `atexit` handler that was registered before the client's own, or from a thread that outlived the target of a `multiprocessing` child.

**Cause.** The client flushed once, and its sender is a daemon thread.

**Fix.** A batch that is created after that flush keeps the process alive by itself. A thread for which the process waits starts another such thread, which waits for the batch. On the main thread, the send waits.
Failures are logged, and the flush at exit no longer takes an error away from a later flush of the application.

**Tests.** `test_python_stores_sends_that_follow_its_exit_callbacks` and `test_late_failure_is_logged_and_still_raised_by_a_flush`.

**Two mistakes of the first version,** which an independent model tester found: it took every `atexit` handler for a late one, and only a batch's first send waited, even if that was a daemon's.
The tests are `test_exit_handler_that_precedes_the_flush_sends_in_batches` and `test_late_send_waits_in_a_batch_that_a_daemon_has_started`.

**Cost.** Each such send of the main thread takes one round trip, so a handler that sends many records should be registered after `import rangelog`. Each batch has one more check.

**Still open.** An independent model tester found three gaps, for which no fix was tried.
A send is dropped if its `atexit` handler imports the client before `threading` is loaded, or if a late handler's thread sends it (`cases/field/handler-that-imports-client-drops-sends`).
If `multiprocessing.Pool` is first used after `atexit.register`, its finalizer counts as the client's own exit, and each send of the handler waits for its commit (`cases/field/exit-handler-slow-with-multiprocessing`).
