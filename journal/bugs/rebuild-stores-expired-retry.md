# After a rebuild, the retry of an expired record was stored again

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

**Found by** an independent model tester, on real processes (`rebuild-stores-expired-retry`).

**How it showed.** Retention had deleted 100 records. Their shard was then destroyed and [rebuilt](forgotten-topics.md). The retries were stored again, although the leader and its producer state had survived.

**Cause.** The floors of the topic were lost with the shard. The deleted history became a lost run, and the retry of a lost record is stored.

**Fix.** The rebuild bounds what retention may have deleted (`ExpiryBounds`), and the lost runs below that bound count as deleted for deduplication. The existing rules then refuse a known sequence, copy the state from
other brokers, or [declare it lost](lost-producer-state-stores-retry-twice.md).

| Evidence | Bound |
|---|---|
| A retention time | The present minus that time, if the topic is older |
| A size limit | None, because the lost streams may have had any size |
| Earlier settings | The highest floor at the latest change, which the topic record stores |
| A key's last stream is still open | At most the start of its run, because retention deletes the oldest streams first |

Storing the present floors in the copies was rejected on paper: the survivor may be the broker that missed them.

The first version failed whenever the new leader lacked the state. The empty stream that holds the lost runs added them to its replicas' coverage, so the leader saw nothing missing. Such runs no longer count as covered.

An independent model tester then stored all 100 retries again with replacement disks running. The blocks that the reconciliation had copied to them counted as a second copy, because only a replica
that had been active excluded its copied blocks. `CopyListTest#blocksThatWereCopiedToAnEmptyDiskDoNotCountAsReplicated` shows that. The same tester showed the cost below on a topic with a limit of 1 TB
and 200 records. It [stays](size-limit-refuses-named-producers.md), against P14 and U9, because the other choice stores records twice. A bound from a maximum write rate was rejected: any safe rate fills such a limit before an operator has accepted the loss.

**Tests.** In `MetadataRebuildTest`, `#retryOfAnExpiredRecordIsRefusedAndThatOfANewRecordIsStored` and the four tests after it.

**Cost.** If a span may have expired and no broker has its producer state, the keys refuse named producers for up to 7 days, also if nothing had expired. With a size limit, or a retention shorter than the
outage plus the stream's idle time, that happens whenever the only copy of an open stream is on a restarted broker.

**What remains.** An open stream counts as its keys' last one if two copies survive, or one whose process has kept running. That process may have been cut off for longer than the retention, while a successor was written,
expired and destroyed with all its state. The retries of those records are stored, like those of the lost records of that span, and readers get `DATA_LOST` for it.
`#retryFollowsAReportedLossIfItsRecordExpiredWhileTheOnlySurvivorWasCutOff` is expected to fail. The survivor's state equals that of a history in which the others were destroyed at the cut, where U9 demands that
retries are stored. Refusing in both would stop named producers after every loss of two of three disks, in each topic with a size limit.
