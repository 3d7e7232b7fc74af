# One unavailable topic stopped the backup of its shard's other topics

This was the known bug Q22, for which an independent model tester wrote `backup/Q22`.

**How it showed.** With two replicas of one topic down, a restore lacked all later records of a healthy topic in the same shard.

**Cause.** A restore point needed a cut of every topic.

**Fix.** If a repeated round still lacks parts of some topics, the coordinator writes a point that marks them as incomplete. A restore takes them from [earlier points](restore-promises-unchecked-streams.md), and prints their times.
Such a point does not count for the age, retires no series and unpins no object, so the earlier points stay usable.

**Test.** `RestoreCheckTest#unavailableTopicDoesNotStopTheBackupOfTheOthers`.

**Cost.** An incomplete point needs format version 2, which release 0.3.0 refuses, so it waits for the finalization. The shard's backup grows until the topic is available or deleted.
A restore reads each incomplete point in turn, which is 1,200 requests per hour of the outage.
