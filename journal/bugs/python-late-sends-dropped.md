# Python dropped the sends that followed its flush at exit

An independent model tester found this by reading.

**How it showed.** A record was dropped without a message if it was sent from an `atexit` handler that was registered before the client's own, or from a thread that outlived the target of a `multiprocessing` child.

**Cause.** The client flushed once, and its sender is a daemon thread.

**Fix.** A batch that is created after that flush keeps the process alive by itself. A thread for which the process waits starts another such thread, which waits for the batch. On the main thread, the send waits.
Failures are logged, and the flush at exit no longer takes an error away from a later flush of the application.

**Tests.** `test_python_stores_sends_that_follow_its_exit_callbacks` and `test_late_failure_is_logged_and_still_raised_by_a_flush`.

**Two mistakes of the first version,** which an independent model tester found: it took every `atexit` handler for a late one, and only a batch's first send waited, even if that was a daemon's.
The tests are `test_exit_handler_that_precedes_the_flush_sends_in_batches` and `test_late_send_waits_in_a_batch_that_a_daemon_has_started`.

**Three gaps of the second version,** which an independent model tester found. A send was dropped if its `atexit` handler imported the client before `threading` was loaded, or if a late handler's thread sent it.
If `multiprocessing.Pool` was first used after `atexit.register`, each send of the handler waited for its commit, so a service was killed before it had sent its buffer.

All came from guessing whether the flush had already run. The client now flushes again after the last `atexit` handler, from the destructor of a handler's argument. CPython releases those arguments before it stops daemon threads.
Only an exiting child of `multiprocessing`, which ends with `os._exit`, still waits for each late batch. A send during the interpreter's finalization used to hang, and now raises `CLOSED`.

The tests are `test_python_stores_the_sends_of_any_exit_handler_in_batches`, `test_send_during_the_finalization_of_the_interpreter_is_refused` and `test_failure_at_exit_is_logged_once`. The exit tests have passed on CPython 3.11 to 3.14.

An independent model tester broke that version once: the traceback of an earlier failed send kept the handler's frame, and so its argument, alive. That handler is now a built-in function, which has no frame.
The test is `test_earlier_failure_drops_no_send_of_a_late_exit_handler`.

**Cost.** The second flush relies on CPython's reference counting. If a daemon thread keeps sending during an outage, each flush at exit can take the retry timeout.
