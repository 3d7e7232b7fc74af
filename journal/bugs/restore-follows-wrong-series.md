# A restore took the series with the highest number, which was not the latest of its cluster

An independent model tester found three forms. In each, the restore succeeded and lacked records or topics that the cluster had reported as backed up.

| Case | The series with the highest number was |
|---|---|
| `backup/01` | that of a drill on machine images, written before its `cluster restore` |
| `backup/05` | the last one before the loss of a shard, whose numbers had been raised by an earlier restore |
| `backup/09` | that of a new cluster's empty shard, from before its own `cluster restore --from` |

## Cause

Series numbers come from stream numbers, which skip by random amounts and return after a loss. Nothing recorded which series continues which.

## Fix

The object that lists a series now holds a `SeriesHeader`, and `SeriesGraph` follows the headers.

- A header names all retained ancestors. After a loss of log entries, these are the store's series of the same branch and generation.
- Each ancestor has a limit: the shard's committed elapsed time when the next series started. A point stores that time too. A series with a point above the limit went on elsewhere, so it is an end of its own.
- A header names the brokers' disk generations. The first series after `cluster restore` supersedes those that share one, because a rollback starts a disk generation.
  If copies never declared a restore, a disk generation is the value of `--branch`, so that one choice holds for all shards.
- `cluster restore --from` writes an `ImportRecord` for every shard before any shard imports a topic. It withdraws the earlier series, and the error of a later restore names the source.

## Departures from the design

- A series of 0.3.0 has no identity that holds for all shards, so an operator could not choose it. Such series compete by the times of their last points.
  That is right for `backup/05`, and for `backup/01` if the original outlived the drill.
- With `--at`, superseded series count if they compete with no other chain. Otherwise, a needless `cluster restore` after a mistaken deletion would withdraw the points that undo it.

## Test

`BackupChainTest`, of which four tests fail without the fix. `ReleasedArchiveIT` restores an archive of 0.3.0.

## Cost and limits

A new series reads one header per retained series, which is about 25 requests per hour and shard. A restore also lists the points of each. Release 0.3.0 ignores the additions.
A fork is not detected if the original wrote its last point within the seconds that the copy needed to start a series, and the copy never ran `cluster restore`.
The series that a shard forgets in a loss of log entries are still never deleted.
