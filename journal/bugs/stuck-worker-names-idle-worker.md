# `stuckWorker` named an idle worker

Found by an independent model tester: `groups/06`. A cursor does not advance on an idle stream, so the worker with the oldest cursor was
one that had committed everything.

`LagProbe` already reads from the group's cursor to find its oldest record. Each worker's `cursorAge` now comes from that read: the oldest
record found in its keys, or else the position that the read has reached there. A summary therefore carries each worker's keys, which is its only cost.
`GroupSessionTest.workerWithoutUncommittedRecordsIsNotBehindAlthoughItsCursorIsOld` shows it.
