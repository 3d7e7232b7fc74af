# Exceptions were hidden, ended periodic tasks, or reached too far

**Found by** an independent model tester, by reading (leads 8 to 11 of the runtime area, and Q52). None was seen on a real broker, so the tests plant their exceptions.

| Cause | Fix | Test |
|---|---|---|
| `AsyncSteps.callOnLoop` ran changes of the producer table inside a future. After a violated invariant, the data loop continued with a partly changed table. | The call is a plain task of its loop. Only malformed input fails the job, and anything else halts the broker. | `AsyncStepsTest` |
| One exception ended the gateway's maintenance or the heap's measurements for good, without a log line. | `RepeatingTask` logs it, and runs the task again after a second. | `RepeatingTaskTest` |
| An empty or differently formatted `/proc/thread-self/schedstat` halted the broker. | `DelayMonitor` treats it like a missing file. | `DelayMonitorTest` |
| A blocking call on a thread of `SharedClientThreads` would have hung all its clients. | It throws, as on a client's own threads. | `SharedClientThreadsTest#blockingCallOnASharedThreadThrows` |
| An exception in one token's client aborted the clients of all tokens. | `ExceptionScope` aborts only that client, and the next request opens a new one. | `SharedClientThreadsTest#exceptionOfATaskAbortsOnlyItsClient`, `ClientPoolTest#discardedClientIsReplacedAndOthersStay` |

The other callers of `ArchiveStore.runOnLoop` change only the state of their own job, whose failure is reported. The native listener passes every exception to the fatal handler (`NettyLoop.runGuarded`).

**Cost.** One more allocation per task of a listener's client. An `Error`, or an exception outside a client's tasks and handlers, still aborts all clients of the listener.
