# Keys without a quorum stopped `produce` for all other keys

**Found by** reading the documented limits (K27), and shown by an independent model tester (case `known/K27`).

**How it showed.** With one of two ranges unavailable, `produce` stored no line of the other range until the send timeout.

**Cause.** It stopped reading at 32 MiB of unacknowledged lines of any keys.

**Fix.** Two promises meet here: an outage shorter than `--timeout` fails no line, and unavailable keys block the others for at most 3 s. Both
hold only if the lines wait somewhere, so `LineDispatcher` spills them to temporary files. There is one queue per set of keys that became unavailable
together. Later lines of those keys join the queue until it is empty, which keeps their order. The sends of unavailable keys no longer count toward the 32 MiB.
Spilled lines fail with `TIMEOUT` only when they are older than the timeout, their key is still unavailable, and a sent line has timed out.

**Rejected.** The client's own shedding fails lines early, and a retry of such a line would follow later lines of its key. A larger buffer only moves the limit.

**Test.** `LineDispatcherTest`. On real processes, 70,000 lines of 4 KB with an outage of 25 s were stored once and in order, with and without `--producer-id`.

**Cost.** Up to 2 GiB of temporary files, twice that while a queue is divided, and up to 256 MiB of heap. The input still waits at that limit, at
500,000 spilled lines with `--producer-id`, or if the temporary directory cannot be written.
