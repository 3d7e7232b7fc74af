# HTTP long polls stopped while the topic's shard had no majority

An independent model tester found this, with the case `long-polls-need-shard-majority`.

**How it showed.** A running series of long polls got 504, although all replicas of its stream ran.

**Cause.** The [fix of polls that served a deleted topic](name-resolves-to-deleted-topic.md) introduced it: each poll confirmed its topic with the coordinator.

**Fix.** A name is reused only after all streams of its topic are fenced, so a barrier that any of them commits is as good a proof. `NameResolver` keeps
the leaders from each name's last lookup. If the coordinator has not confirmed a cursor within 200 ms, it also asks those, and the first answer counts.
Silence confirms nothing. Asking the leaders first would have made every poll a write.

**Tests.** `StartInOutageTest#cursorIsConfirmedByItsStreamWhileTheShardHasNoMajority` and `#cursorOfADeletedTopicIsNotConfirmedWhileTheShardHasNoMajority`.

**Cost.** Without the shard's majority, each poll takes 200 ms longer and commits a barrier. A poll that needs a new consumer, as on another
broker, still waits for the shard, like any new client.
