# The heap of a closed stream

## Problem

Each closed stream held 4.35 KiB: a parsed descriptor, the replica's objects, a delivery view, the
storage's locks and counters, and its catalog entry. A thousand quiet topics exhausted the heap on day 4.

## Options

| Option | Estimate per copy | Decision |
|---|---|---|
| Smaller objects in each layer | Over 1 KiB, since four layers keep a map entry and an object | Rejected |
| Only a catalog offset in memory | About 60 bytes | Rejected: every command and subscription would need an asynchronous read |
| One compact entry in the storage, from which the other layers rebuild their objects | About 400 bytes | Chosen |
| The same, with the replica list stored as a prefix that streams share | 240 bytes, measured | Chosen. Concatenated Protobuf messages parse as one, so the format is compatible. |

Streams that 0.1.0 closed have no shared prefix, and cost about 150 bytes more until they expire.

The catalog was also read whole at start-up and encoded whole at a rewrite, at 93 MB for this history.
Both now go entry by entry.

## Result

Three broker processes with the default heap, on tmpfs, held 2,000 topics that rolled every few seconds.
No send of 692,000 failed.

| Closed streams | Live heap |
|---|---|
| 168,000 | 259 MB |
| 337,000 | 399 MB |
| 340,000, after a kill of all three brokers | 355 MB |

Two thirds of the growth are now the shards' metadata. Of the 36 KiB per topic, 25 KiB were the first
chunk of its producer table.

The restart took 23 s on a shared machine with a load average of 67 on 32 cores, so the aim of 15 s is
not confirmed. In a profile the steps are the warm-up (3 s), the storage's recovery, which opens each
data file, and then the shards' snapshots beside one pass over all replicas.

On an idle machine, with 365,000 streams on tmpfs, `cluster up` took 25 s after a kill of all three brokers, so the aim is
missed. In a profile under load, the storage's recovery took about 13 s, and the pass over all replicas at least 7 s.
Neither has been shortened yet.
