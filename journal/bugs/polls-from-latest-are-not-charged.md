# Polls with `from=latest` were not charged for their cursors

An independent model tester found this (lead 1 of `recheck-http`). The fix of [waiting-polls-fill-heap.md](waiting-polls-fill-heap.md) had missed it.

**How it showed.** Of 1,200 long polls of a fragmented topic in 1 GiB, about 500 got status 504 or no response, and none got `OVERLOADED`. No broker halted.

**Cause.** A consumer was charged only for the cursors in its request. `from` and `untilEnd` resolve to cursors that are just as large.

**Fix.** A new consumer is charged for its resolved start and end. If they do not fit, it is closed, and the request gets `OVERLOADED`.

**Test.** `startThatResolvesToALargeCursorIsRefused` and `endThatResolvesToALargeCursorIsRefused` of `StateBudgetTest`.

**Cost.** Each new consumer encodes and decodes its cursors once more; not measured.

**Open.** This charge follows the allocation, which departs from "reserve, then allocate". A cursor that grows during a poll is charged only when that poll ends.
