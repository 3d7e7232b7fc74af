# A drill on machine snapshots, or a second owner, deleted objects that a running cluster needed

An independent model tester found both by reading.

**How it showed.** In the simulation, a drill that had not run `cluster restore` deleted a topic, and after `backup-retention` also its original's only copy of that topic's history. Two clusters that had taken the ownership of one source did the same to each other.

**Cause.** `OwnershipGuard` checked only the source of a restore. A drill shares its original's generation, and owners left no trace in the source's store.

**Fix.** `CompetingClusters` precedes each deletion, which fails and is repeated later if it finds one of these:

- A point of the last hour in a series of the same generation that the shard's log does not know. A series that a restore has superseded, or that the shard has forgotten at a loss, does not count.
- Two points with one number in the shard's own series, as a snapshot with memory writes them.
- Another owner's claim that is younger than `backup-retention`. Each owner renews its claim every 15 minutes while it needs the source.

**Test.** `CompetingClusterTest`.

**Cost.** A shard with due deletions lists the points of its generation every ten minutes. The original also postpones its deletions, and is `degraded` meanwhile. An owner writes one small object per shard to its source's store.

**The limit.** A cluster that writes nothing for that long cannot be told from one that is gone.
