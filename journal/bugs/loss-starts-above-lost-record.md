# A possible loss started above a lost record

The [loss runs](../loss-simulation.md) found this: seed 30030154, which replays at commit `bc465fe6`.

**How it showed.** Consumers got `DATA_LOST`, but its message and `possibleLosses` named a span that started 104 ms above an acknowledged, lost record. A
producer that resends that span leaves the record out.

**Cause.** A leader whose clock was ahead stopped with blocks that no follower had. A recovery closed its stream below them, and the successor stored the record at a position within
that discarded tail. Three disks then went back to snapshots, which erased the recovery and the successor. The rebuild kept the leader's tail, as it must
([those blocks might have been acknowledged](discarded-records-return.md)), and the lost run started at its end. The test fails at `b338c3d7` too.

**Fix.** A rebuild stores the *unproven tail* of each stream whose end no copy knows: the positions above the highest one that is known to be committed. The
lost run that follows is reported from the start of that tail, in the error and in `topic describe`. The tiling and the resume cursor are unchanged, so the tail's records are still delivered, before the error.

**Checker.** `LossChecker` took a report's start from the consumer's cursor. It now takes the start in the error's message if that is below the cursors of all
keys that the error advances, which happens only for such a tail.

**Test.** `DiscardedTailTest#reportedLossCoversALostRecordBelowTheEndOfTheDiscardedTail`.

**Cost.** The reported span is wider. If only one copy survives and its broker has restarted, nothing is known to be committed, and the span starts where the stream took over the keys.

**A second rebuild.** Only the shard's log has the tails. A second rebuild that had lost the first one's entries trusted the closures that the first had written, and reported the lost run from its own start.
A closure with a loss epoch now proves no commit (`DiscardedTailTest#lossOfASecondRebuildCoversALostRecordBelowTheEndOfTheDiscardedTail`). That includes the ordinary closures of a topic that has had
a loss, so its later rebuilds report from the start of the run before the lost one. A field in the closure could narrow that.

**Sealed runs.** A handoff that was sealed at a promised end had no part in that seed, but it had in seed 31100712 at `08c1d7f9`. The tails covered only the runs that the rebuild
had derived, and not those that the metadata had sealed before their commit (`DiscardedTailTest#reportedLossCoversAReturnedTailThatAHandoffHadSealed`).

**Consumers that had read the lost records.** Their error started at their own cursor. After a restore under load had dropped the records of 8.3 s, every live consumer named only the
outage that followed, so an application that resent that span missed all of them. The span now starts with the lost run, and with any adjacent earlier one
(`DiscardedTailTest#reportedLossCoversADroppedRecordThatTheConsumerHasRead`). `LossChecker` had demanded a covering report only from applications that lacked the record.
