# Polls with `from=latest` on a fragmented topic halted a broker

An independent model tester found this (`recheck-http/05`). The fix of [waiting-polls-fill-heap.md](waiting-polls-fill-heap.md) had missed it.

**How it showed.** 600 long polls of a topic with 4,096 ranges, half of them handed off, exhausted a broker of 2 GiB.

**Cause.** A consumer was charged only for the cursors in its request. `from` and `untilEnd` resolve to cursors that are just as large.

**Fix.** A new consumer is charged for its resolved start and end. If they do not fit, it is closed, and the request gets `OVERLOADED`.

**Test.** `startThatResolvesToALargeCursorIsRefused` and `endThatResolvesToALargeCursorIsRefused` of `StateBudgetTest`.

**Cost.** Each new consumer encodes and decodes its cursors once more; not measured.

**Open.** This charge follows the allocation, which departs from "reserve, then allocate". A cursor that grows during a poll is charged only when that poll ends.
