# A staging topic outlived its group

**Found by** reading the code, and confirmed in the simulator.

**How it showed.** The topic stayed for good if the coordinator failed right after the group's deletion, or if the request to create it arrived after the one to delete it.

**Cause.** The coordinator sent one request, from its memory.

**Fix.** The group's deletion stores the topic's name in Raft. `StagingTopicDeleter` repeats the request every 10 s, and forgets the name once the topic is missing after a minute.

**Test.** The two `stagingTopicIsDeleted` tests of `OutboxTest`.
