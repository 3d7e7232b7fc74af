# Leads of the second testers of 0.4.0

Independent model testers noted these, and had no time to run them. Each commit named is the one that they read, so later fixes may have settled some.

## The core, at `88cb9830`

Observed, not investigated:

1. During repeated kills of all brokers on overloaded cores, 1,427 sends took over 15 s. In another run, health took 52 s to return to ok after a graceful stop of all five brokers.
2. `withEnd(cursor)` with a cursor over half of the keys reads the other half to the present end (1,491 records instead of 491 or 1,000). The Javadoc allows it, but java-client.md says only "Stops at a cursor".

From reading, not run:

3. core-01 should also occur if a current follower is cut off or slow while the topic is altered.
4. By the cause of core-02, a client with a long round trip starves behind a nearer one, and concurrent `group skip` calls time out.
5. `LossEvidence.mayEqualBackup`: one moved or restored disk, one lost disk and one intact, gracefully stopped broker now seem to require `cluster restore`.
6. `PendingSequences` may keep committed sequences after `addReport`. `uncommittedBlocks.getLast()` could then throw if the row expires while the stream stays open for the whole idle timeout.
7. With `stopOnFailure`, `dispatchRecord` fails a stopped producer's earlier waiting records, while a later one in an overlapping interval could become the probe. The window is very narrow.
8. A cursor with more than 65,536 steps fails Locate with `INVALID_ARGUMENT`.
9. The Javadoc of `GroupConsumer.discardPrefetchedRecords` says that it does nothing with a checkpoint store, but `Worker` suspends the consumer anyway. That looks harmless.

## Clients and connectors, at `88cb9830`

1. **Kafka clients that regroup records when they retry,** as Sarama does after a network error. The first regrouped batch gets `OUT_OF_ORDER_SEQUENCE_NUMBER`, of which kafka.md says "They were not stored", although they are.
   A later one starts inside the stored batch, whose slots look empty, so it is `AFTER_GAP`, and its repetition is stored twice. Sarama and franz-go did not run: the Go module proxy is not reachable here.
2. **A broker that has not joined its cluster issues plain producer IDs,** also after the finalization (`FeatureGate` starts at `OLDEST`). Java and librdkafka may send `InitProducerId` to any node, and then have the behavior of 0.3.0.
3. **KafkaJS fingerprints omit timestamps.** After a send is stored and given up, the next with an equal key and value is acknowledged and dropped, even if its explicit timestamp differs.
4. **The reverse of clients-05:** a small stored batch inside the span of a large new one drops only some of the new records.
5. **`HybridSource` with more subtasks than splits** may hang after any task failure in a later part, as in clients-03. A bounded later part takes its end at the switch, not "when the job first started".
6. **A tokens file with one hash in two lines** is refused, and `applyRevocations` then uses only the last of them.
7. **`CreateTopics` with `retention.bytes=0` or `retention.ms=0`** seems to give the defaults silently.

## The operator's tools, at `88cb9830`

- **SeaweedFS instances share Unix sockets in `/tmp`** (`/tmp/seaweedfs-*-PORT.sock`), which a network namespace does not isolate. Two concurrent runs of mine got truncated bodies and an empty bucket, and a private `/tmp` ended that.
  `start_seaweedfs` in `cases/sites/lib/operator_sites.py` has no such isolation, so parallel cases can fail falsely.
- **A rolling move of the archive can show `unavailable` and propose `declare-lost --accept-data-loss`,** where archive.md promises `degraded`. It needs a stream that is released between the first copy and the first restart (seen with `--local-retention 1s`). The second copy repairs it.

- **A whole-machine drill without `cluster restore` may delete the original's objects after `backup-retention`.** It is in generation 0, and `OwnershipGuard` does not check the own generation. It abandons an upload that ran at the snapshot, which the original has since released, and it applies the snapshot's retention.
- **Such a drill may be taken for the original's continuation.** If it reaches the store late, its limit for the original's last series exceeds the time for which the original went on, and `SeriesGraph.isContinued` then reports no fork.
  After a rebuild of the original, `SeriesHeaders.unloggedLimitsBySeries` also makes the drill's series an ancestor, whose points `--at` can select.
- **`--at` during a backward step selects the end of that step,** for any real time within it (`TimeSelection`). The known issue says "within a minute after such a step".
- **A rolling move of the archive can create a permanent false fork.** The second copy brings back a series that was deleted meanwhile, which later headers no longer name. Once all machines have rebooted, a restore needs `--branch`, and `operator-03` applies.
- **A rebuild adopts expired streams again** while restore points pin them, because it uses the point's deletions only for whole topics. Their records are then readable for another retention, against C5.
- **Two restores of one source with `--take-ownership` do not see each other.** Deleting a topic in the abandoned one deletes the other's history a day later.
- **A loss of log entries retires all series, including that of the latest point.** If the backup then stalls for `backup-retention`, `ObjectDeleter` deletes the shard's last point, and no restore of the cluster works.
- **Restore points keep format version 1,** so 0.3.0 would import those of a finalized 0.4 cluster, and silently drop their new fields (F2).

## Fixes of the clients, at `463688f2`

1. Flink: the start is written to the storage only at the first reader's event. A JobManager that is replaced while the job waits for slots still moves `latest`.
2. `_exit.py`: on Python 3.11, a `multiprocessing` child runs its finalizers before it joins its threads, so later sends of such threads are dropped silently. So are sends from an `atexit` handler that was registered before `import rangelog`.
3. A batch keeps its `sendTime` while a quota delays it without limit. Near the limit of IDs, new records can then get `STALE_SEQUENCE`. The journal says so, and the manual says that the delay counts toward no timeout.
4. A gateway has one throttled state per token. A Python send to an unavailable topic may never time out while the token's other topic saturates the quota, and the flush at exit would then block the exit.
5. `ProducerCache` now holds two entries per temporary producer, so about 4,096 short-lived ones evict the others. That matters for find 05, and while a shard has no majority.
6. `TokenTable.applyRevocations` takes a file that is cut right after a hash or inside a pattern for a complete one, if that last line parses. It then revokes all later tokens.
7. `CreatePartitions` reads and then alters the count, so two concurrent requests can lower it.
8. The examples treat an empty `event-id` as an ID, so all later records with an empty one are dropped. `fraud.py` takes the last such header, and the other two the first.
9. Other Kafka clients that may request Metadata in version 6 without a software name (find 03): kafka-go, Sarama, and kafka-python with `api_version=(2, 0)`.
10. A retry with a temporary ID across a restore or an accepted loss did not run.

## Fixes of the restores, at `4be09b47`

- **A second `cluster restore` in the same processes does nothing, and prints success.** Cursors got no new `DATA_LOST`. `RaftNode.declareRestore` assumes that "a disk cannot be restored under a running process", but 5f179f87 supports snapshots with memory.
  If such a snapshot follows an earlier restore without a restart, its restore would lose records silently. I had no process snapshots to show that.
- **eea22d1c's documented cost is larger than the manual says.** With one stale broker and two wiped disks, `declare-lost --accept-data-loss` ends with `TIMEOUT ... no response from 127.0.1.11:7400`, although that broker runs.
  The only `commandsIfLost` is `cluster restore`. It brings the deleted topic back, and also drops the archived records of the shard's other topics (10 of 20 here, with `DATA_LOST`). The message names only the reused topic.
- **A broker that was down during an offline upgrade** is told to "stop all brokers", although the cluster is already at 0.3. By reading, so is a single broker on an old snapshot.

- **Find 04 with a size limit:** `isExpired` tests only the time, so a stream that expired by size counts as damaged. The restore then fails, or takes the topic back by up to an hour.
- **A topic that stays unavailable across an accepted loss in its shard** takes all healthy topics back to before that loss (`PointSelector.isCandidate`), against "the other topics advance".
- **A damaged tail part or stream that the producer import must replay** may keep its keys from opening. `assessTopic` requires only the snapshots and each tail's last part, and large tables' snapshots lag by several parts.
- **Each served archived stream sends a status per second** (`ServedStreams.reportStreams`), which is thousands per second after one key read over a long history.

## Later fixes of groups and clients, at `ade2551d`

1. a9961b9e: a running worker of 0.3.0 lacks `hasSkipOfOtherTimeline`. If it is stuck before an accepted loss, it may ignore a skip that is made afterwards, although the command succeeds.
2. a9961b9e: after an uncertain store commit, a worker reads nothing until a heartbeat has reported the correction. With a long session timeout, an outage of the shard then stops it early (G9).
3. a9961b9e: `TimedOutBatches` keeps ends that the cursor has passed. If a restored database moves the cursor back, workers get batches of 16 for up to ten processing timeouts.
4. d7d8f8f5: `hasAcceptedLoss` is false for a broker without a registration. If `previous_voter_ids` can outlive a registration, a leaderless shard waits for a broker that nobody can declare lost.
5. 079ca222: only the first closure starts the scan, so a second restart of all replicas before its report loses it. One run that has long been idle makes each replica read almost the whole stream.
6. 5cf1c9b4: sessions with `positionsOnly` wait for the token's debt too. Seen: `group list` with an indebted token took 4 s and had `lagExact` false. `group skip` may time out with such a token.
7. a0cee17e: a note with `=` still protects a deleted token whose name it starts with (`billing removed, ticket=12`), and cancels the removal of a right in the line above it.
8. 15e9658c: `loadedBytes` is set before the file is read again and parsed, so a transient failure of that read is never repeated.
9. 46b3e836, seen: in bursts of 2 to 3.5 MB heads, up to 34 of 60 connections ended without a status that my client could read, instead of `OVERLOADED`.

## Later fixes of the restores, at `466395a4`

- In a second loss 15 s after a rebuild, two `declare-lost` commands took over 20 s each before their exit code 3.
- Just after a missing mount returned and a rebuild ended, the health was `unavailable` for two history streams, without an awaited broker, although a read had just returned all records. The run ended there.

- `TailCopyDriver` keeps its target while that broker runs. If only the target's mount is missing or its disk is full, the keys wait although other brokers could copy.
- `loadTailsBefore` reads only the last series before the latest loss floor. A second rebuild before a pending truncation hides the tail.
- A drill's series can also supply a tail. If a client wrote to the drill before `cluster restore` and stream IDs coincide, its records could enter the original.
- `Recovery.usesBackup` is in memory only. A new coordinator might miss a loss whose only evidence the copied tail has removed.
- An imported group silently lacks a `group reset` or `skip` from after the point. If its topic is in another shard, no `DATA_LOST` tells it.
- lost-disks.md says that missing groups return, without the journal's exception of a surviving log that ends after the point's last topic command.
