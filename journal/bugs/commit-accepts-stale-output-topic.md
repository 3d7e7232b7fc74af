# A commit accepted outputs for a topic that was deleted long before

**Found by** an independent model tester, on real processes.

**How it showed.** 15 s after an output topic was deleted and recreated, a commit returned true. Its output had the old topic ID, so it blocked its keys until it was discarded. A commit also returned true 15 s after the produce right was removed.

**Cause.** A worker checked each output topic only once per session.

**Fix.** A check is a lease of 5 s. After that, the worker resolves the topic again before it stages an output. A failure or another topic ID fails the commit and ends the session, and the next session uses the new topic. A deletion during the lease still blocks outputs, as one just after a commit does.

**Test.** `OutboxTest.outputForARecreatedTopicFailsBeforeTheCommitAndThenUsesTheNewTopic`.

**Cost.** Every 5 s, one commit of a worker waits for a route request per output topic. While the metadata is unavailable, it waits about 1 s for the probe that new producers use.
