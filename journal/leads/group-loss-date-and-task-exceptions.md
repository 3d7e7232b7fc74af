# The date of an old loss, and exceptions in two tasks

A model developer examined these three leads by reading only.

**A loss that ab1abc30 accepted is dated at the upgrade.** That happens if its entry is still in the log and no group command follows it. New groups at `latest` or at a time then need a reset for 7 days.
The group table gets no time with that entry, so the loss may be a minute old, and serving the join could skip records. The refusal stays. If a group command of ab1abc30 follows, it has no clock either,
so the loss gets the time 0 and nothing is refused, as in that release.

**An exception in `Api.closeIdleResources` ends the periodic task.** It would, because the next run is scheduled with its result. No source of one was found. Closing a consumer sets fields and
posts to its loop, `execute` on a stopped loop does nothing, and readiness callbacks run on that loop or behind a future. An exhausted heap ends the process (`-XX:+ExitOnOutOfMemoryError`).

**An exception in `GroupJoiner` hangs a join.** It cannot. `GroupJoiner` runs on the client's loop, where any exception reaches `DefaultClient.abortAfterFatalError`. That fails every future
in `PendingCalls`, including the join's, with `INTERNAL`. `BlockingApiTest#exceptionInReadinessCallbackFailsCallsInsteadOfHangingThem` covers that handler, for a poll.
