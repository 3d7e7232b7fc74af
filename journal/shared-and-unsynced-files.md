# Hard links and write-back errors

## Hard links

Deleting a topic emptied the files of a `cp -al` copy, because large files are truncated in steps. A
check of the link count fixes only that symptom. The copy also shares the log, so it would replay the
deletion itself, and later find its segments recycled. And a broker on the copy would append to the
original's catalog and state files.

A general copy-on-write in `FileDisk.open` was rejected: two committers hold descriptors of one
segment, so a replacement could lose a write, and a data file can have 16 GiB. Each kind of file has its
own rule instead (docs/reference/disk-format.md). The cost is one `stat` per log frame, which was not timed.

## Write-back errors

A flush closed each data file, and the checkpoint opened it again for the fsync. Linux keeps a
write-back error in the inode, which it may evict in between. An fsync before each close would cost one
per stream and flush instead of per checkpoint, up to 16 times as many. `FileDisk` now keeps one
descriptor of each written file until its fsync, which covers every caller. The test writes through a
link to `/dev/null`, whose fsync fails, and then replaces the link; no real device error was injected.

## Lineage

A model review found that a kill between the start-up stores to boot memory made a rollback look like
a reboot, because the zeroed ID also meant "no process in this boot". The incarnation now decides that.
