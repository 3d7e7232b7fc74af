# The age of a loss of producer state omits downtime (open)

**Found by** the simulator's `LostStateChecker`, in 3 of 4,293 seeds at `99b21f0c`.

**How it shows.** After an [accepted loss of producer state](lost-producer-state-stores-retry-twice.md), all brokers stop and restart. The retry of an automatic producer then gets `STALE_SEQUENCE`,
although its first transmission followed the loss. The client reports an unknown outcome. Nothing is lost or stored twice.

**Cause.** `LostStateRule` refuses a retry that is at least as old as the loss. `LostHistory` stores the age of the loss, and continues it on the monotonic clock, so the time between the last write and the restart is missing.

| Seed | Age of the loss at the leader, s | Age of the retry, s | Time since a leader first reported a loss, s |
|---|---|---|---|
| 25600166 | 4.5 | 9 | 12.7 |
| 29600052 | 11.3 | 15 | 27.6 |
| 29600368 | 20.0 | 45 | 55.1 |

**Why it is open.** The age must be a lower bound. Only the wall clock covers the downtime, and a forward step of it would let the retry of a deleted record be stored twice.

**Test.** `RetryAfterStateLossTest#automaticRetryFromAfterTheLossIsStoredAfterAnOutageOfAllBrokers` is expected to fail. The same steps without the outage pass. The checker is unchanged, so random seeds can still report this.
