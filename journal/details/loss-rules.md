# The rules of an accepted loss in full

[Reboots and lost disks](../../docs/operate/lost-disks.md) has the procedure.

## Streams and cursors

| What has been lost | How the topic continues |
|---|---|
| Two replicas of an open stream | The stream ends with the last record of its longest surviving copy. The time from there to the present is a possible loss, and so are damaged blocks within that copy. |
| Every complete copy of a closed stream | The stream is shortened to its longest partial copy, once all its other brokers have reported what they hold. If intact blocks follow damaged ones, only the damaged ones are given up. |
| A majority of a *shard*, the Raft group that holds the topic's metadata | The surviving metadata may be outdated. Every remaining broker must first stop the streams of the shard's topics, and each of those topics then has a possible loss. The topics are then [rebuilt](#rebuilt-topics) from the surviving copies. |

Each loss of recent records starts a new *history* of the topic, whose ID is in every later cursor. A cursor of an earlier history therefore gets
`DATA_LOST` whatever the clocks did. A second incident can erase a history, for example if you restore one backup twice. Nobody can then tell which records
its cursors have passed, so they get `CURSOR_DIVERGED`. Start such a consumer from a time, or reset its group. Cursors have no history ID
[at feature version 0.2](../bugs/brokers-run-at-feature-version-0-2.md). Afterwards, consumers of 0.2.0 get `UNSUPPORTED_VERSION` from a topic that has had a loss.

### Rebuilt topics

A shard that has lost metadata asks every remaining broker for its copies. It rebuilds the topics and streams that it has forgotten,
also if none of its members survives. A topic keeps its name, its settings and the order of each key, and its cursors stay valid.
Each span of keys and time without a surviving copy is a possible loss, including history that retention had already deleted.

- Each broker remembers the last 8,192 streams and topics whose deletion it was told, and these are not rebuilt. All running brokers are told of a topic's deletion. A deleted topic or
  expired records can return only if one broker missed the deletion and no remaining broker remembers it.
- The settings are the latest that a remaining copy stores. Each running broker with records of the topic learns a change within about a second.
  A later change is lost with the shard, so the topic deletes nothing until the loss is [acknowledged](../../docs/operate/lost-disks.md#acknowledging-a-loss).
- The retention time of a rebuilt stream starts again, so its records can stay up to twice as long.
- A forgotten topic returns with the ranges of its creation. The shard's consumer groups are not rebuilt.
- A stream whose copies have missed its end gets that from a later stream of its keys, which lists the topic's last 16 failovers. If the list does not reach back far enough, the stream keeps
  only the records that two copies hold, that the backup has, or that a broker knows to be committed. Each copy stores that position once a minute. The later stream may hold the retries of the others.
- A missing span counts as [deleted by retention](../../docs/operate/lost-disks.md#accepting-data-loss) if it is older than the retention, or if the topic has a size limit. Retries of its records are then refused, and if no broker has its producer state, so are named producers.
  The time after an open stream is exempt if two of its copies survive, or one whose broker has not restarted.
- A forgotten stream is not rebuilt if an earlier release wrote it, if it is open and damage hides the metadata of its longest copies, or if earlier
  losses have left its topic more than 4,096 producer scopes, counted per key interval and failover (64 lost spans until an upgrade is finalized). Its files stay on the disks.

## Producers and shards

| Who | What happens |
|---|---|
| Consumers | A cursor that reaches the possible loss gets `DATA_LOST`, with a cursor to continue from. See [Topics](../../docs/operate/lost-disks.md#what-a-loss-changes). |
| Producers | A retry of a lost record is stored. A retry of a surviving record is still a duplicate. A retry of a record that retention has deleted is a duplicate, or gets `STALE_SEQUENCE`. |
| The affected keys | They serve reads and new records at once. Their leader replays their retained history, to find out which sequences are stored. Until it has finished, a resend waits together with its client's later records for these keys. If no broker has the keys' producer state, all records wait. |
| A cluster of three with one broker left | It stores a single copy, and reports `under-replicated`, until the others rejoin. |

A lost record also gets `STALE_SEQUENCE` if the broker cannot tell it from a deleted one. That happens only after retention has deleted
records of its keys, and only in three cases: the retry comes more than a quarter of the retention after the record, the producer sent
higher sequences that long ago, or a size limit or a lowered retention has deleted records early. After a shard's [rebuild](#rebuilt-topics), it is enough that retention may have deleted records.

The *producer state* says which sequences are stored. Once retention has deleted a record, nothing can rebuild that part of it, so health and `safe-to-stop` count a
replica only when it has copied the state. If all copies are lost, the keys wait, and `cluster status` names their brokers. Run the command with the flag for one
of them.

Without that state, a broker cannot tell a named producer's new record from the retry of a deleted one. If retention had deleted any record of these keys, they refuse named producers with `STALE_SEQUENCE`
until you [acknowledge the loss](../../docs/operate/lost-disks.md#acknowledging-a-loss). The refusals end sooner if a broker that still has the state returns. To continue at once, send the new records without a producer ID, or with a new ID that ends
with `~since-` and the current Unix time in seconds, such as `gateway-17~since-1799416800`. The suffix states that the ID was never used before that time. Keep the new ID from then on, and do not send surviving records again with it.
An automatic producer gets `STALE_SEQUENCE` only for the retry of a record that it first transmitted before the loss was applied, or up to 2 s later.

Blocks that release 0.1.0 wrote do not always show which sequences they hold. If such a block follows the lost records, retries of its producers up to
its highest sequence get `STALE_SEQUENCE`.

After an accepted loss, a shard elects a leader only once every broker has answered that is neither decommissioned nor declared lost.
The list of brokers and their modes continues from the newest copy that any broker has.
A shard of which no member's disk survives names those brokers, and continues once the loss of each of those disks is accepted. Its topics are
[rebuilt](#rebuilt-topics) from the copies on the other brokers, and its consumer groups are gone.

## Consumer groups

Workers may keep running through a [restore](../../docs/operate/runbook.md) or an accepted data loss, and a store needs no change. A worker that the
restored cluster does not know joins again, or gets `GROUP_NOT_FOUND` if its group is newer than the backup. The others get new generations, as they also do after a reboot of all brokers.

An accepted data loss or a restore can erase a group. Until the loss is [acknowledged](../../docs/operate/lost-disks.md#acknowledging-a-loss), a worker that would create a group at `latest` or at a time therefore gets `INVALID_ARGUMENT`, unless its store has checkpoints for its keys.
Start it from `earliest`, or choose its position with `group reset`, which creates a missing group during that time.

New generations exceed every generation that a worker has had or has found in its store, whatever the clocks say. They also exceed
the brokers' wall clock in milliseconds, which covers workers that had ended before the restore.
