# An accepted loss drops a topic without records, although the backup has it (open)

**Found by** an independent model tester, on real processes.

**How it shows.** A shard loses the log entry that created a topic, no surviving broker has a copy of its streams, and the latest restore point has the topic without a record.
The topic, its settings and its groups are gone. Its clients get `TOPIC_NOT_FOUND`, and no `DATA_LOST` for records that followed the point.

**Cause.** `RebuildPlanner` knows only the topics of the metadata, of local copies and of manifests, and `RebuildTailCopier` makes a copy only of a tail with a record.

**Attempt.** None, because it was found too late for a change of the rebuild. The planner could take each topic of the point whose name is free, and whose deletion neither the metadata nor a broker knows.

**Test.** `EmptyTopicRebuildTest#topicWithoutRecordsSurvives` is expected to fail.
