# An acceptance gave up a row group that one broker could not read, and deleted an unreadable object

An independent model tester found both by reading, and a model fixer reproduced them in the simulator. They came with the [partial loss of a stream](damaged-object-loses-whole-stream.md), and were never released.

| How it showed | Cause | Fix |
|---|---|---|
| One object of a released stream was missing, and one broker lacked the permission for another. The acceptance gave up the records of both. | The first report of a damaged span was final. | `DamageReports` needs the same span from a second broker. If no other broker works, a second attempt of the same one suffices. |
| One object was missing and another only unreadable. Both were deleted after the acceptance. | A check ends at its first fault, and only that fault decided. | The upload, which reads every row group, reports whether any was refused. The replaced objects also stay if the coordinator has not seen that report. |

**Tests.** `ArchiveLossTest#acceptanceGivesUpNoObjectThatOnlyOneBrokerCannotRead` and `#archiveWithAMissingObjectIsDeletedOnlyIfNoOtherIsUnreadable` fail without the fix.

**Cost.** Each damaged span takes one more partial upload, and a second more. With only two working brokers, the acceptance waits while one of them cannot read an object that precedes the damage, and the health shows that error.

**The scope of an acceptance** is the archive that the health named as unavailable. An object of that same stream that is destroyed while the acceptance runs is given up too, and reported as `DATA_LOST`.
