# A caught-up cursor expires after two restarts and an outage of its shard

This bug is open.

**Found by** a model fixer, by reading, as the remainder of [an earlier fix](../leads/caught-up-cursor-expired.md).

**How it shows.** All replicas of a stream with several runs restart, and the shard commits nothing for a minute after the recovery. The replicas then restart again. A cursor at the topic's last record gets `CURSOR_EXPIRED` once that record is deleted.

**Cause.** A copy clears its stored need for a `LastRecordScan` a minute after the scan, whether or not the coordinator has committed the result. The second restart loses that result, so each run's floor becomes the last record of the whole stream.

**Test.** `CaughtUpCursorTest#cursorAfterTheLastRecordOutlivesARestartAfterAMinuteWithoutCommits` is expected to fail. The same steps with an outage of 30 s pass.

**Attempts.** None. A fix would clear the flag only once the coordinator has confirmed the commit.
