# HTTP long polls stop while the topic's shard has no majority

**This bug is open.** An independent model tester found it. `cases/known/long-polls-need-shard-majority` shows it, and is expected to fail.

**How it shows.** A running series of long polls got 504, although all replicas of its stream ran.

**Cause.** The [fix of polls that served a deleted topic](bug-name-resolves-to-deleted-topic.md) introduced it: each poll confirms its topic with the coordinator.

**State.** That fix stays, because a wrong answer is worse than this outage. A barrier would also prove that the topic exists, but the consumer
would have to keep the leaders' routes.
