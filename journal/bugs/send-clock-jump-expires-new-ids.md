# After an outage, automatic producer IDs expired within seconds

**Found by** two independent model testers (cases `core3/03` and `clients3/05`). Commit ab1abc30 has it too.

**How it showed.** Brokers near their limit of IDs were killed for 130 s. After their restart, a producer that had been idle all along sent a record. The retry of a new producer then
failed with `STALE_SEQUENCE`, 9 s after its send, although U7 keeps an ID for two minutes. Nothing was lost or stored twice.

**Cause.** A broker's `SendClock` resumes at its checkpoint, so it omits the outage. The idle client's copy does not, and its record advanced the brokers' clock by 130 s.
The sweep took that jump for elapsed time.

**Same mistake.** A broker that ran through the outage of the two others is ahead of them. As their follower, it took each new producer for expired and raised its floor, and
refused the retries once it became the leader. The simulator showed this after the first version of the fix.

**Fix.** The sweep goes by `ExpiryClock`, which follows a jump of the send clock only after one timeout. It moves back if a new block shows that its leader's clock is behind.
Pages store its lag, so a restart does not end the delay. It only postpones removals, and each removal raises the floor as before, so no retry can be stored twice.

| Option | Result |
|---|---|
| Add the downtime from the wall clock | On paper: one wrong clock at a restart causes the same jump, without any outage. |
| Ignore the clocks of clients | On paper: pages and blocks carry the same jump. |
| Also require a row's idle time | [A restart makes rows young again](../producer-id-expiry.md#wall-clocks-and-restarts). |
| Delay every jump | On paper: a replay is a series of jumps, and would [restore expired producers](replay-restores-expired-producers.md). Blocks that are older than the timeout by the wall clock are therefore exempt. |
| Start the delayed clock only after its first timeout | Failed `ShortLivedProducerTest#restartsDoNotPostponeTheRemovalOfIdleProducers`. It starts with the send clock. |

**Tests.** `SendClockJumpTest` and `SendClockOutageTest`.

**Cost.** After a jump, IDs are removed up to two timeouts later, so a full topic can refuse new producers for four more minutes. The delay starts again if all of the topic's brokers restart within it.
Each block takes a comparison per section, which was not measured. Pages have one more field, and older pages read as having no lag.

## Still open

Both need a topic near the limit, or an outage of over an hour. They fail a send with `STALE_SEQUENCE`, and store nothing twice.

- The floor is one number per topic. If one replica set has restarted after an outage while another kept removing producers, a handoff between them imports a floor above the send times of
  outstanding retries. An import cannot ignore that floor, so a fix needs a floor per interval, or an exchange of clocks before a restarted leader serves.
  `SendClockJumpTest#newRecordIsNotBelowTheImportedFloorOfABrokerWhoseClockIsAhead` shows it on two tables. It was not run on real processes.
  A floor per interval was designed for 0.4.0 (Q33), and not built. An import also advances the `ExpiryClock`, so the next sweep would remove the same rows, and each page would need the floors, so that followers keep them.
  An error in either would store a retry twice, while the present fault is an explicit refusal. An exchange of clocks through the coordinator would only shorten the exposure, because a new coordinator knows no clock.
- By reading: a client that learned the time before a jump, and sends minutes after it, keeps its old send time if the leader's correction is lost with the connection.

A broker whose wall clock is over a timeout from the positions of new blocks takes them for a replay, and behaves as before the fix.
