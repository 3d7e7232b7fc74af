# A rebuild gives up a stream whose end is unknown

The [loss runs](../loss-simulation.md) of the simulator found this: 10 of 640 seeds failed, such as 30000019.

## How it showed

After the accepted loss of a shard's entries, consumers got `DATA_LOST` for all records of a stream that one or two disks held intact (D2).

## Cause

If a later stream of the same keys survives, but not the closure of this one, the [rebuild](forgotten-topics.md) keeps only what is known to be
committed. The later stream may hold the retries of the rest. A copy knows its committed position only in memory, so after a restart nothing was kept.

## First fix

A position that a majority of the copies holds counts as committed, because every recovery includes it. Eight of the ten seeds then pass.

The first version counted all blocks of each copy. But reconciliation copies the longest log to a majority, so an uncommitted tail could have been
served beside its retries. A copy now reports its position without the blocks that it copied while fenced. That came from a review, not from a seed.

`StreamEvidenceTest` shows it.

## Second fix: the recovery log

A single copy on a restarted broker still kept nothing. Seeds 30000199, 30010383 and 30010925 at b338c3d7 all have such a copy, a prefix of its stream, and a later stream of its keys.

Only a recovery leaves uncommitted blocks behind. Each topic record therefore lists the topic's last 16 recoveries with their ends, and says for which stream IDs that list is complete (`RecoveryLogs`).
An Open reaches its leader with the present record, and the followers get it before the open marker. The copies of a later stream thus know every recovery that precedes their runs.

| The later stream's log | The earlier copy |
|---|---|
| Lists the stream | It ends at the listed position. That also cuts an uncommitted end marker, and the records before it. |
| Is complete, and does not list it | The keys left by a committed end marker, so all blocks before that marker count. |
| Does not reach back far enough | It keeps what is known to be committed. An end marker that no run continues no longer counts as such. |

A committed position that is stored with the blocks was rejected on paper. It changes the block format, and still gives up the last acknowledged blocks.

`HistoryBuilderTest`, `RecoveryLogsTest`, and in `MetadataRebuildTest` `#onlyCopyOnARestartedBrokerIsKeptIfItsStreamWasHandedOff` and `#unacknowledgedRecordOfAFailedLeaderIsNotServedBesideItsRetry` show it.

## Cost

Each stream command and stored descriptor grows by 21 bytes per recovery, up to about 350. Closed copies share those bytes only if no recovery lies between their closures. An open copy rewrites its metadata at its first
assignment after a recovery in its topic.

## Third fix: a stored commit position (Q60)

If more than 16 recoveries of the topic lay between a stream and the next surviving one, a single copy on a restarted broker still kept nothing.
An open copy now stores its committed position in its metadata, at most once a minute and only after new records. The rebuild also takes the end of the stream's backup as committed, whether or not it copies any block from there.

`OnlyCopyRebuildTest#recordBelowTheStoredCommitIsKept` fails without the stored position. The use of the backup's end has no test of its own.
The cost is one write of metadata per active copy and minute, with one field that is written only at feature version 0.4.

## What remains

Without a backup, such a copy still loses its records of up to the last minute, and the loss is reported. A position per block would change the block format, and still give up the last acknowledged blocks.
`OnlyCopyRebuildTest#recordAboveTheStoredCommitIsKept` is expected to fail.

A build that stores the position every second passed that test, and still lost a record whose holder crashed right after the acknowledgement. It was rejected, because it writes 60 times as much metadata and only narrows the window.
No interval closes it: a follower acknowledges a block before it learns of the commit, so its disk equals that of a follower whose block a recovery has discarded. Only the recovery log tells them apart, and every command repeats it, so it has a bound.

By reading, an uncommitted tail can still appear beside its retries in two cases. No test shows them.

- The log does not reach back far enough, and a broker restarts between copying that tail and listing it, so that the tail seems to have a majority.
- A source fails before its promised end marker, the target opens on the strength of its closed copies, and the shard is lost before the target's next assignment arrives.
