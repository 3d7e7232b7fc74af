# One old retry made an automatic producer's new records stale

**Found by** the simulator: seeds 25000207, 25000551, 25000582, 25000687 and 25001015 at commit `e06cb407`. An independent model tester saw it on real processes too (`size-limit-refuses-named-producers`).

**How it showed.** An outage lasted longer than the retention, and ended with a [rebuild](rebuild-stores-expired-retry.md). Every waiting send of an automatic producer then failed with `STALE_SEQUENCE`.
In four seeds, the reported record was refused at its first transmission. In 25000551, it was first transmitted 36 s after the last position that can have expired.

**Cause.** A section of a produce request states only the earliest and the latest send time of its records, and `LostStateRule` judges each record by the earliest. The client put the retries from the
start of the outage, which must be refused, into one section with the whole backlog.

**Same mistake.** `ProducerTable.isExpired` also reads the earliest send time. The new sends of a paused client therefore failed together with its retries, once the brokers had removed its ID. That needs no data loss. An independent model tester found it on real processes too (`old-retry-expires-fresh-records`).

**Fix.** The client starts a new section whenever the send time changes. The brokers' rules and the checkers are unchanged, and all five seeds pass.

**Tests.** `NewRecordRefusalTest#sendsFromAnOutageAreStoredAfterTheRetriesOfPossiblyExpiredRecordsAreRefused` and `#newSendsAreStoredAfterTheRetriesOfARemovedProducerAreRefused`.

**Cost.** A request with retries has one more section header for each change of the send time. Requests without retries, and those of named producers, are unchanged.

## A dropped transmission made a record old

After that fix, 155 sends of the automatic producer still failed in the tester's script.

**Cause.** A record kept the send time of its first transmission, also if the broker had rejected that without passing it to any leader. A restarted broker does so for a whole backlog during an outage.
The client could not tell such a rejection from that of a stalled leader, whose records may be stored.

**Fix.** A rejection states the serial number from which the connection has passed no record to a leader, unless records of its intervals are still held. The client gives those records a new send time,
if no earlier transmission may have been accepted. The outcomes `NOT_STORED` and `UNKNOWN` are chosen as before.

**Tests.** `#recordsThatABrokerWithoutALeaderHasDroppedAreStoredAfterARebuild`. `#rejectedRecordThatAStalledLeaderHasAppendedIsNotStoredAgain` fails if an appended record is reported as dropped.

**Cost.** One field in `ProduceRejection`, within wire version 3, and one more pass over the records in flight per rejection.

**What remains.** A record that was in flight on a connection that failed is still refused if it may have expired, because neither side knows whether it was stored. Send times are whole seconds, which extends that by up to 2 s.
