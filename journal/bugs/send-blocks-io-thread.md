# A `send` in a callback could block the I/O thread

**Found by** an independent model tester, who saw it once (lead L23).

**How it showed.** A callback filled the send buffer before the client had dispatched any record. Its next `send` blocked for the send timeout, instead of failing with `BUFFER_FULL`.

**Cause.** `SendBuffer` learned which thread is the loop's only at the first dispatch.

**Fix.** It learns that in the loop's first task.

**Test.** `KeyAvailabilityTest.sendOnTheIoThreadDoesNotBlockBeforeTheFirstDispatch`.

**Cost.** None.
