# Two answers about cursors claimed more than the cluster knew

**`resolveCursor` returned a diverged cursor unchanged**, and `merge` then advised calling `resolveCursor`. The call had a second job: HTTP long polls used it to
confirm a topic's name, which must work without a metadata quorum. It therefore accepted a stream's barrier in place of the coordinator's answer, and a barrier says nothing about the history.
Checking the history only when the coordinator answers would have left the error whenever it is 200 ms late. The long poll now has its own call, `confirmTopic`.
The cost is that `resolveCursor` waits for the shard's quorum. The test is `TopicHistoryRestoreTest.cursorFromBetweenAnOlderAndANewerBackupIsRefused`.

**Another cluster's cursor got `CURSOR_TOPIC_DELETED`** once the shard could have forgotten a deletion, because it then sent no list of deletions at all. An application may
discard its cursor on that code. The shard now always lists those that it remembers, and every other cursor gets `CURSOR_WRONG_TOPIC`, which is true in both cases.
The cost is that a forgotten deletion gets the less specific code. An answer that passes through a broker of release 0.2.0 keeps that release's meaning.
The test is `TopicHistoryRestoreTest.restoredClusterReportsOnlyKnownDeletions`.
