# A restored shard issued generations and worker IDs again

Found by independent model testers: `operator/05`, `groups/02`, `groups/09` and `groups/13`.

## How it showed

After a restore of the cluster, workers with a store got no record for 90 s, and then ignored a `group reset`. Two workers shared one
membership and both got every record. After an accepted loss, a running worker's generation fell from 7 to 2.

## Cause

One counter supplied identity and order, and a restore turned it back, while workers and stores kept the later values.

## Fix

Identity no longer uses the counter:

| What | Identified by |
|---|---|
| A worker | Its random join key, in each heartbeat |
| A generation | The shard's random epoch ID. A heartbeat from another epoch gets a new generation, and releases nothing. |
| A reset | A random ID. The claim that applies it stores a marker row, whose generation is the negated ID. |

Order comes from `GenerationCounter`. Joins and heartbeats report the highest generation that the worker has had or found in its store,
and the counter passes it. A refused claim therefore costs one heartbeat, and no longer a leave and a join per two generations. Each epoch also
raises the counter to the wall clock, and an accepted loss raises the bits above the clock's.

One case needs the clock: a complete restore, after which no worker and no store remains that knows the abandoned generations. Only a
sink that uses them as fencing tokens can notice, and only if the brokers' clocks have also gone back. The [state directories](restore-with-earlier-clocks.md)
now cover that, unless the machines are new too.

## Wrong guesses

- A wall-clock floor in microseconds at each term would have hidden the skip after an accepted loss, which needs no clock today. Hence the separate high bits.
- Raising a reset's generation above the store's rows fails if the *backup* has a pending reset: the restored cluster presents it again, and
  it would repeat the output. Only the store can know that it has applied a reset, hence the marker.
- Changing the skip in `onEntriesLost` for all logs would make the replay of an old log issue other worker IDs than its later entries name.
  The old rule stays for logs without an epoch.

The marker also lets a reset override the rows of a deleted topic. A generation that the store has for other keys is now refused and
renewed, instead of colliding on the primary key.

A reset that a second one had replaced before any claim left no marker, so a cluster that was restored from between the two applied it, and repeated the output. An
independent model tester saw that by reading. The claim now also marks the last 16 replaced resets (`GroupRestoreTest.replacedResetThatARestoredClusterPresentsAgainIsNotApplied`).
Giving the second reset the first one's ID would fail if the store had applied the first without the coordinator hearing of it.

## Tests

`GroupRestoreTest` restores a simulated cluster, with right clocks and with clocks a day behind. `CheckpointClaimTest` covers the marker, and
`GroupShardTest.generationAfterALossExceedsThoseOfALostEpochWithAFastClock` the skip.

## Cost

A reboot of all members cannot be told from a restore, so each worker then restarts its reads once, without repeats. Generations are
then numbers of 13 digits. Each reset leaves one row in the store.
