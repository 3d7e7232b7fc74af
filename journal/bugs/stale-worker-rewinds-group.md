# A stale worker returned its group to a forgotten fork

An independent model tester found this on real processes. [Timelines](restore-with-earlier-clocks.md) had introduced it.

**How it showed.** The cluster had one fork, F. A worker held a batch while the topic's shard was lost and rebuilt, which left the topic with only the
loss's fork, L. A second worker committed 96 records, and then the first committed its batch. A new worker got the 96 records again.

**Cause.** A worker looked up the topic's timeline only at a new epoch of its group's shard, and from then on took its own for the current one.
A loss in the topic's shard starts no epoch in the group's. Three places therefore rebased positions of L onto F, which lowered them:

| Place | What came again |
|---|---|
| `GroupTable.commitCursor` | The committed records of all workers, after the stale one's commit |
| `SliceReader.setAssignment` | The records of the keys that the stale worker took over |
| `CheckpointClaim` | The SQL output of the rows that the stale worker claimed |

**Fix.** A timeline now overrides a diverging one only if the topic's coordinator has reported it after the worker saw that one.

- Each answer to a heartbeat names the group's timeline. If the worker does not know it, the worker looks up the topic's before it applies the answer.
- A commit names the group's timeline that its worker has seen. A group whose timeline has a loss that the commit's lacks leaves it only for such a commit.
  Any other commit is rebased onto the group's timeline.
- A claim that meets a row of an unknown timeline changes nothing, and is repeated after a lookup. The group's timeline does not suffice,
  because the row's writer may have ended before its next heartbeat.

**Dropped option.** Never lowering a timeline that has a loss fork needs no lookup. But a restore of a backup from before the loss abandons exactly such a timeline,
and its SQL rows must then fall, or the group skips records if the clocks are behind. The two timelines alone do not tell the cases apart.

**Tests.** `ForgottenForkTest` has one test for each of the three places. Each failed with repeated records before the fix.

**Cost.** After a loss, or after a restore that has abandoned stored rows, a worker makes one more request to the topic's coordinator. It renews no session until that is answered.

**What remains, by reading.** After a restore from before a loss, a worker's first heartbeat can move the group to the abandoned timeline with that loss.
A commit of another worker that has not yet seen this is stored in that timeline, and falls to the restore's fork, until the same worker commits again. If it ends first, those records repeat.
