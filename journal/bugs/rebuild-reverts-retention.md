# A rebuilt topic got an outdated retention, which deleted its surviving records

**Update.** After finalization, the retention of a rebuilt topic waits for [`cluster acknowledge-loss`](../declared-restore.md#one-acknowledgement-in-place-of-timers). That is the option rejected below, with a command that ends it.
The test that is described below as expected to fail passes.

An independent model tester found this (`03-rebuild-reverts-raised-retention`).

**How it showed.** A topic's retention was raised from 30 s to 30 days. Its shard and its open stream were then destroyed. The [rebuild](forgotten-topics.md)
served the records of a closed copy, with the retention of 30 s, which then deleted them.

**Cause.** Only open copies were told of a change of the settings. A closed copy kept the topic record of its last Close.

**Fix.** `SettingsDriver` repeats Close for each disk's newest closed copy with records, until the copy reports the present `settings_version` as durable.
The rebuild already selects the latest record of all copies.

**Test.** `MetadataRebuildTest#closedCopyOnABrokerThatWasDownLearnsARaisedRetention`.

**Cost.** Each change of the settings takes one Close and one metadata write per disk that holds the topic. Each new coordinator scans the closed streams of
every topic that was ever altered, and repeats those Closes.

**Two further cases, found by reading.** If the updated copy left its disk, only older copies remained; `SettingsDriver` now selects again. And a shard with an outdated log did not list the streams that it knew as closed.
Brokers now list those that have later settings (`#outdatedMetadataLearnsARaisedRetentionFromAStreamThatItHoldsClosed`).

**What remains.** The change is still lost if the surviving holders were down from the change until the loss, or if the loss follows within about a second.
`#retentionThatWasRaisedWhileTheSurvivorWasDownDeletesNothing` is expected to fail. The surviving disks then equal those of a history without the change. C4 forbids the deletion in one
history, and C5 demands it in the other, so no rebuild can keep both.

**Rejected option.** A rebuild without a surviving open copy could suspend retention. That fills disks, and ignores the retention of topics that were never altered.
