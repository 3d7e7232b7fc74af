# The age of a loss of producer state omitted downtime (Q30)

**Found by** the simulator's `LostStateChecker`, in 3 of 4,293 seeds at `99b21f0c`, and in seeds 9300092, 28100082 and 28300071 at `d47c0acf`. An independent model tester showed it on real processes (`seeds/05`).

**How it showed.** After an [accepted loss of producer state](lost-producer-state-stores-retry-twice.md), all brokers stopped and restarted. The retry of an automatic producer then got `STALE_SEQUENCE`,
although its first transmission followed the loss. Nothing was lost or stored twice.

**Cause.** `LostStateRule` refuses a retry that is at least as old as the loss. `LostHistory` stores the age of the loss, and continues it on the monotonic clock, so the time between the last write and the restart is missing.

**Fix.** The two events are ordered without a clock. A leader sends each client the IDs of the topic's losses (`StateLoss`), when they change and at the client's first request. The client notes the ID of a record's key
at the first transmission, and states it in each retry. A retry with the ID of the leader's present loss is not refused. Any other retry is judged by its age, as before.

| Option | Why not |
|---|---|
| Add the downtime from the wall clock | A forward step would let the retry of a deleted record be stored twice. |
| The topic's loss epoch | A loss of only producer state does not raise it, and a restore can lower it. |
| One number per topic | Stalled Opens of different keys lose their state in any order. |

**Tests.** `RetryAfterStateLossTest#automaticRetryFromAfterTheLossIsStoredAfterAnOutageOfAllBrokers`, which was expected to fail, and `#automaticRetryFromBeforeTheLossIsRefusedAfterItsClientHasLearnedOfTheLoss`.

**Cost.** One frame per connection and change of the losses, eight bytes per unresolved record in the client, and one more section in a retry. Release 0.3 ignores the field and the section.

**The limit.** A record that a client first transmits before any leader has told it of the loss is still judged by its age. If all replicas stop in that round trip, their disks and the client are the same as if the record had preceded the loss
and the outage had been shorter, so only a wall clock could tell the two apart. The same holds for an HTTP caller's retry, whose first transmission went through another request.
