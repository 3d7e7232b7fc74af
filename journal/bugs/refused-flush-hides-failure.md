# A flush that was refused on an I/O thread hid a failed send from the next flush

**Found by** an independent model tester. Commit ab1abc30 has it too.

**How it showed.** A send timed out, and its callback called `flush()`, which threw `IllegalStateException`, as each blocking call in a callback does. The main thread's `flush()` then returned without the `TIMEOUT` (J5).

**Cause.** The flush had been submitted before the wait was refused, so `FlushTracker` counted its failure as reported.

**Fix.** A refused wait counts as abandoned, like an interrupted one, so the failure goes to the next flush. That also covers `flushAsync().join()`. It costs nothing.

**Test.** `FlushTest#failureOfAFlushThatIsRefusedOnAnIoThreadGoesToTheNextFlush` fails without the fix.

## A wait for a derived stage

A second independent model tester found that `flushAsync().thenRun(...).join()` in a callback still hid the failure, because only the derived stage was marked. A timed-out `get` of such a stage did the same.
A future now shares the mark with its derived stages, which costs 16 bytes per future. `FlushTest#failureOfAFlushWhoseDerivedStageTimedOutGoesToTheNextFlush` fails without that.
A future that `CompletableFuture.allOf` creates is no derived stage. The failure then stays with the future of `flushAsync`, which the caller holds.
