# An accepted loss dropped a topic without records, although the backup had it

**Found by** an independent model tester, on real processes.

**How it showed.** A shard loses the log entry that created a topic, no surviving broker has a copy of its streams, and the latest restore point has the topic without a record.
The topic, its settings and its groups are gone. Its clients get `TOPIC_NOT_FOUND`, and no `DATA_LOST` for records that followed the point.

**Cause.** `RebuildPlanner` knows only the topics of the metadata, of local copies and of manifests, and `RebuildTailCopier` makes a copy only of a tail with a record.

**Fix.** If the restore point is later than the surviving log, the planner also takes each of its topics whose name is free, and whose deletion neither the metadata nor a broker knows. Its consumers get `DATA_LOST`.

**Cost.** A topic that was deleted after the point returns if no survivor knows that, as a topic with records already did.

**Tests.** `EmptyTopicRebuildTest#topicWithoutRecordsSurvives` fails without the fix.
