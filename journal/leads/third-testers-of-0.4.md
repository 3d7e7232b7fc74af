# Leads of the third testers of 0.4.0

Independent model testers noted these, and had no time to run them. Later fixes have settled some, as the files `*-settled-0.4.md` say. A name such as `core-02` is a tester's own number for a find, and "I" is that tester.

## The core, at `2f7a52a3`

They come from reading, except where they say otherwise.

1. Under a produce quota, `RangelogClient.close` waits for the whole buffer, which is 11 minutes for 64 MiB at 100 KB/s. J6 and the Javadoc say "at most the send timeout", and TK8 says that it stands still.
2. By the cause of core-02, HTTP reads with `untilEnd` or `from=latest` should time out while their token is throttled. So should `group skip` and a reset to `latest`.
3. By the cause of core-03, `group describe` of a filtered group should omit `failingRecords` if 2 s of reading have no matching record (SK7).
4. A quota pauses a connection for the token's whole debt after each request, however small. A client with 7 records/s waited 8 to 14 s beside four busy ones (seen, but not reduced).
5. Seen once, without a script: after `handoff --to 0,3` (two brokers of one rack), the range was on 0, 2, 1 at once, against the 5 minutes of L10. `--to 0,3,1` stayed. `ForcedRequestDriver.isChosenByOperator` matches only a whole replica set.
6. `Locator` backs off all unassigned intervals if one has not advanced. An unavailable interval may therefore slow the replay of a consumer's healthy keys at each stream's end.
7. `RecordShedder` sheds nothing while any quota pause runs, so a throttled client with unavailable keys should block its healthy keys repeatedly, as in core-04.

## Clients and connectors, at `2f7a52a3`

**Seen, but outside a promise or without a case.**

1. **A Java client reaches a revoked leader through a forwarder.** If only the client's CA file has the revocation list, it still produces to that leader, which gets its token.
   security.md says that it "refuses the certificate seconds after its own CA file has the list". Tell operators to update the brokers before they hand out new tokens.
2. **An empty `event-id`** counts as an ID. The billing example billed one of five such charges, without a dead letter. By reading, Kafka's null header values arrive as empty ones.
3. **Sarama 1.22.1** got `OUT_OF_ORDER_SEQUENCE_NUMBER` for a record that was stored, although kafka.md says "They were not stored". It also repeated 26 of 40,000 records across connection resets, but 29 with Apache Kafka too.
4. **A TypeScript record with `UNKNOWN` was stored after an acknowledged later one** of its key, in one of two runs with a retry timeout of 10 s. W8 allows that.
5. **The console** repeats one long finding for the registry and for each shard when two of three brokers are down.

**By reading only.**

6. clients-03 should also follow a restore from the archive into a cluster with the same addresses, because the enumerator's client keeps the old cluster ID.
7. `HttpWorker.recordLoss` assumes that the next batch is empty. If a new assignment arrives between the two polls, the commit of the loss may cover records that the caller never saw.
8. Abandoned copies of a Python or TypeScript batch stay in a gateway's send buffer for 30 s, so repeats multiply its load (clients-05).

Not run: Flink's application mode, a Flink savepoint on a cluster restored from the archive, a change of the CA under load, expiry of certificates, the console with a token, and current Sarama or franz-go (no Go registry here).

## The operator's tools, at `2f7a52a3`

**Seen, without a script.**

- **A repeated restore keeps failing after the repair.** Seen once: after the unreadable objects were readable again, the health was `ok` and all records could be read.
  `cluster restore --from` still exited with `ARCHIVE_DAMAGED`, because `RestoreSource.has_damaged_records` is stored. A script that repeats the command until it succeeds never ends.
- **The printed time can be about 3 s older than `restorePointAgeSeconds` implied.** Seen once, with 2.85 s. An idle shard skips every second point, which probably explains it. No record before the printed time was missing.
- **librdkafka gives up records while the new cluster has no topics,** between `cluster init` and `cluster restore`, if it has the old addresses. It reports them as failed. The manual could say to keep producers away until then.

**From reading.**

- `BackupStore.readHeader` treats an unreadable header as that of release 0.3.0. During an outage like that of `operator-08`, a restore orders the series by time, and may take a drill's chain without asking for `--branch`.
- `RestoreSteps.awaitResult` still reports an S3 `503` or a refused connection as `INVALID_ARGUMENT`, because `ArchiveStore.isTransient` covers only timeouts and unproven stores.
- `ObjectDeleter.isDeletableWhilePinned` protects retired series only while `backupTime` is set, and `BackupAge.onPointsLost` clears it.
  After a rebuild, a cleared time and a backup that stalls for `backup-retention`, the last restore point may be deleted.
- A restore from a point that a restored cluster wrote before its producer import had finished may lack the sequences of expired records, so their resends would be stored again.
- `PointSelector` reads the points of an unavailable topic one at a time. After an outage of ten hours, that is about 12,000 requests in series.
- If the store refuses deletions, each broker leaves a round marker about every 22 s. All are listed in each probe, which has a timeout of 10 s.
- "To move an archive" in `archive.md` ends with deleting the old store. A restored cluster still reads its source from the old URI, and nothing can change that URI.
- `replace-pods` evicts under a budget without `unhealthyPodEvictionPolicy: AlwaysAllow`. If two or more pods are unready because of a wrong value, as before `cluster init`, it waits forever after the corrected `helm upgrade`.

**Not run.**

Kubernetes and the container image, Prometheus with `alerts.yml`, Amazon S3, KafkaJS, the Java SQL store across a restore from the archive, producer tables of many megabytes, thousands of topics, full disks,
`--offline-upgrade`, upgrades of a whole rack at a time, and restores of whole machines.

## Fixes of the core, at `2ad4dadb`

They come from reading, except where they say otherwise.

1. The default heap fell from 60% to 50% of the memory, but CHANGELOG.md does not list that for 0.4.0. Below 1 GiB, an upgrade thus lowers the limits on topics, producer IDs and spans by a sixth.
   `BrokerOptions` says that a lower limit drops stored spans, and avoided that for the previous upgrade. The groups' budget falls too.
2. Seen: a small broker that is dead and declared lost still sets the cluster's limits, until it is decommissioned. The refusal does not name it.
3. A small broker lowers the groups' budget of all shards, also if it is a member of none. Above that budget, joins and commits that add cursor steps get `GROUP_LIMIT_EXCEEDED`. capacity.md says to check only topics and ranges.
4. Seen once: on three brokers, `handoff --count 8` to 0, then 1, then 2 left nothing on broker 0, although broker 1 had ten ranges that no handoff had placed.
   `isOnTarget` counts all ranges of a target's leader as placed (L10).
5. By the cause of fixcore-01, each handoff of a backlog older than 3 s also shrinks the window of the client's other topics on the new leader.
6. A JSON body now reserves 20 times its size, and a token gets three quarters of the budget. On a small heap, a reset or claim with a large cursor may always get `OVERLOADED`.
7. `RecordScan` calls `notifyWhenReady` again after each timeout. I did not check whether the earlier callback can then run after the consumer's close.
8. Not run: `OutageShedder`, `ExceptionScope`, the budget of peer queues with stalled peers, `PageCache`, `KeyFilter`, a state directory alone on a full Btrfs, and a client of 0.3.0 that gets a `StateLoss`.

## Fixes of the clients, at `2ad4dadb`

**Seen, but outside a promise.**

1. With the default retry timeout and no quota, a batch with one unavailable key fails all 100 lines with `NO_RESPONSE`, although about half have healthy keys (the control of 01).
   No attempt outlasts the gateway's timeout of 30 s.

**By reading only.**

2. **Flink (77319398).** `requestProgress` calls the supplier without a guard. If the token or CA file is missing for a moment during a rotation or an outage, the exception should fail the whole job.
3. **Held requests (47cddcd1).** A barrier with a sequence query that was read together with a held request overtakes it. `BarrierConnections` says that such a query "must follow the records that were sent before it".
   The Kafka listener waits for its own unresolved sends first, so I found no harmful sequence.
4. **Group limits (47cddcd1).** `checkStepCount` now admits a commit without new steps above the shard's limit, at every feature version. Members of 0.3.0 would refuse it, if a shard can be above that limit before the finalization.
5. **Dated Kafka IDs (cdb40578).** The date comes from one listener's clock, and is rounded down by up to 4 s. A clock that is ahead, followed by a second loss, did not run. Nor did the random first epoch with any client.
6. **Repeats under shedding (06922c1a).** After a quick `KEY_UNAVAILABLE`, each producer uploads its whole batch about once a second, including the stored lines. That multiplies the load and the quota's use in an outage.
7. **TypeScript** has the code of find 04, and did not run in that case.

Not run: regrouped retries (Sarama), librdkafka, kafka-python and aiokafka, a revocation under load, cut tokens files, the reserve of groups, restores, Flink and the examples.

## Fixes of losses and restores, at `2ad4dadb`

**What held.**

- Four accepted losses of two of three disks in a row, with splits, merges and handoffs, and once with an outdated survivor. Every backed-up record survived, and each resend was stored once, also after a restore from that archive.
- A rolling upgrade from 0.3.0 on SeaweedFS, its finalization, an accepted loss, and a restore with `--take-ownership`.
- A partial upgrade and its rollback. Both releases restored that archive.
- A restore with a missing part of a tail, its acceptance, the resends, and a second restore. Only the missing part was given up, and the source kept its objects.
- Two archived streams whose objects were all damaged: two acceptances, the resends, a restore and a rebuild.

**From reading.**

- `ExtentAudit` reads at least four objects per point even in an idle shard. That may be megabytes every 3 s per shard, for up to an hour after the last record.
- While `fixoperator-01` lasts, `BackupAge.isStalled` is true, so `ObjectDeleter` uses the rules of a stalled backup although points are written.
- `TruncationDriver` waits for an interrupted upload's check also at feature version 0.3. The check needs a broker whose archive is `working`, so a full or read-only store blocks the acceptance, although `TailCopyDriver` permits such a store.
- `TailCopyDriver.listBestTargets` has only one candidate if the best copy needs a repair. If that broker is being decommissioned, it is `UNUSABLE`, and the acceptance may wait for ever.
- `TailCopier.appendBlocks` drops its job without a log line if the disk has no recovery space.
- A cluster that has removed its `archive` setting for good keeps its live series, so no later acceptance is applied without a store. The manual has no steps for turning an archive off.
- `SourceArchiveReader` gives up a further row group of an accepted stream if one broker cannot read it once. No second broker confirms that, and RL10 says that an acceptance covers no later damage.
- `keepsReplacedObjects` follows only the first fault that a check finds. If one object is corrupt and another only unreadable, both are deleted.
- `ShardImporter` shifts the elapsed time of imported streams. Other elapsed times in a topic's header or in the groups were not checked.

**Not run.**

Snapshots with memory and so `RollbackDetector`'s true positives, two owners, tombstones of a stalled backup, the stored commit position of da84d048, forged generations (0ed008e3), clock steps with `--at`,
an intact row group between two damaged ones in Parquet objects, and Amazon S3.

## Later fixes of the produce path, at `ca1219cb`

The tester's scripts are not in the repository. They ran on four shared cores, so the delays are approximate.

| Lead | Evidence | Script |
|---|---|---|
| When all disks slow down, the client's window collapses for about 10 s. | A step from 0 to 200 ms per fsync cut 1,000 records/s to about 50, with a delay of 9 s. Brokers of 0.3.0 give the same with the new client. By reading, `CongestionWindow` keeps the old base delay for two periods of 5 s. Losing the only fast follower may do that too, which I did not run. | `run_slow_disks.py` |
| A stream without a quorum delays its leader's other streams more than in 0.3.0. | A healthy key took 380 ms instead of 40 ms in 2 of 2 pauses, and 785 ms instead of 120 ms beside slow followers. By reading, the blocked stream consumes the reserve too. The journal states this cost, and it is within A14. | `run_shared_leader.py` |
| The search for two forwarders is slow, even among five brokers. | It took 6 to 16 s in 12 cuts, and 8 to 25 s in 7 cuts with two brokers of 0.3.0. With mixed releases, TLS and further pauses, it found no path within 35 s in 2 of 2 cuts. Larger clusters may exceed the send timeout. The known issues do not say so. | `run_single_relay.py`, `run_two_hops.py --control` |
| A slow inbound link may count as impaired later than in 0.3.0. | In one run at 1.2 Mbit/s, with checkers just below the busy rate, 0.3.0 reported it after 55 s, and 0.4.0 not within 70 s. Checked bytes now count as load. The filter's burst of 16 KB exceeds the small check, so this may be noise. | `run_slow_inbound.py` |
| A handoff on saturated links of 5 Mbit/s can still be slow. | In one run, a retry and a `latest` took 9 s during it, against 4.3 s and 1.3 s on 0.3.0. No send failed. The fix otherwise held: no needless recovery and no impairment, against three and one on 0.3.0. | `run_slow_outbound.py` |
| One record of 1 MB can leave the reserve negative for 12 s. | From reading `ReplicationWindow`. | |

Not run: long round trips for 5415e7e4, since this kernel has no netem; live reads beside lagging consumers; clients of 0.3.0.

## Later fixes of the clients, at `ca1219cb`

The finds are `lastclients-01` to `04`. This list is model-written.

**Seen, but not settled.**

1. With a heap of 256 MiB, all 72 JSON bodies of 3.6 to 4 MB got `OVERLOADED`, while 24 ran at once. limits.md says only that a body has at most 4 MiB. A single request did not run.
2. After two restores, 74 of 146 groups got three different `DATA_LOST` messages, and the others two. I did not compare the texts. No group missed a record.

**By reading only.**

3. **Quotas (ccef573c).** A throttled response with any failure, even `RECORD_TOO_LARGE`, counts up to 30 s of the quota's delay against the queued batches. python.md says that this delay counts toward no timeout.
4. **`HttpWorker.pollBatchAfterLoss`.** If `pollNow` throws anything but `DataLostException`, `uncommittedLoss` is never set. A later empty poll might then commit past an unreported loss.
5. **Large bodies.** A body of 4 MiB reserves 80 MiB before it is parsed, and can evict other tokens' idle workers that have large cursors.

Not run: Flink (5fefe94b), the reason of a stopped commit (afe90eda, 1970bdd8), refused subscriptions, MirrorMaker, the limits of groups, claims with many resets, and `CreatePartitions` during an upgrade.

**Runs without a violation.**

| Run | Size |
|---|---|
| The cases `fixclients-01` to `05`, with their default options | All five pass |
| `http_producer_load.py --upgrade`: Python and TypeScript under kills, pauses and partitions, starting on 0.3.0 | 314,864 records in 170 s |
| An upgraded gateway with four brokers of 0.3.0, in three outages | 1,680 records, in order |
| `lastclients-lib/loss_and_limits.py`: Python workers join and leave after two restores | 146 groups, each with all 3,000 records and at least two losses |
| The same with `--limits`: eight concurrent `CreatePartitions` requests through three brokers | 60 rounds, no lower count |
| The same with `--limits --large-heap`: a cursor of 65,536 steps and 1.5 MB is split and resolved, and large malformed bodies are refused | The broker stays ready |

## Later fixes of the backup, at `ca1219cb`

A model that wrote none of the product tested unchanged brokers as separate processes, for about ten minutes.

**What held.**

- 187e1640: the scripts of `fixoperator-01`, `03` and `04` pass, once each.
- 6d9b06fb: the script of `fixcore-02` passes, once.
- ee8d2075: 12 times, one broker, mostly the coordinator, used a copy of the store for 2 to 7 s under load. Each restore from the store as it was at the next counted point had every record that the age covered.
  This did not run on an older build, so it is not known to reach the fixed race.
- 50b3c1e8: 25 bursts of up to 90 concurrent creations on three brokers, with 1 to 40 of 1,170 topics free. In six bursts, a broker was paused. None exceeded the limit, and those with distinct names took every free topic.

**Leads.**

- Seen once: with one free topic, one of three concurrent creations of the same name got `RESOURCE_EXHAUSTED` instead of `TOPIC_ALREADY_EXISTS`.
  By reading, a creation that waits in `RangeReservation` is not in `pendingCreations`, so its own retry could be refused although the topic is then created. That predates 50b3c1e8.
- Seen twice, with 1,140 topics: around a restart after SIGTERM, single health responses named keys as unavailable. The cause was not examined.
- By reading: `RangeReservation` ignores a shard whose `ListTopics` fails. Since 50b3c1e8, a broker may then have up to 15 creations in flight instead of one, so a partition could exceed the limit by more. Pauses did not show it.
- By reading: in `UploadBackoffs`, streams that fail for good, such as those of a denied prefix, lengthen the delay of every other stream that has failed five times.
  With 100 of them, a stream whose own fault has ended waits up to 45 minutes.
- Since 187e1640, a lost response to an upload above 64 KiB stalls the backup until its timeout again. The journal says so, but `known-issues.md` does not.

**Not run.**

The topic limit on more than three brokers or with a partition, incomplete points in a copy of the store, and Amazon S3.
