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

On an idle machine, with 365,000 streams on tmpfs, `cluster up` took 25 s after a kill of all three brokers, so the aim was
missed. In a profile under load, the storage's recovery took about 13 s, and the pass over all replicas at least 7 s.

## Shortening the restart

| Change | CPU time of the main thread before it, by a profile |
|---|---|
| The storage opens beside the JIT warm-up | The warm-up took 2.5 s, plus 1 s for sockets. |
| File sizes are read with `stat` on several threads, instead of by opening each file | 2.0 s |
| The directory is listed and sorted once instead of three times | 0.8 s for the two others |

Together (`e151c3bf`), they took the time until the brokers listen from 12 s to 6.6 s. The profile also showed a defect. A topic's
producer log was compacted only at 1 MiB, and a restart reads all logs into the heap. They had 60 MB after 11 minutes, and would
have exceeded the heap within hours. The threshold is now 8 KiB.

| Three brokers and the client on one machine, tmpfs | Seconds until all 2,000 topics have acknowledged a record, before | After |
|---|---|---|
| 32 cores, shared with other work | 20.3, 18.2, 16.5, each with a profiler or a heap histogram | 12.4, 11.0, 10.3 |
| A virtual machine with 8 cores | 29.2, 28.9 | 26.6, 23.7, 20.1, while the producer logs shrank |
| Another, on ext4 | 25.7, 26.2 | 26.4, 22.3, 21.0; 25.4 with a cold page cache |
| A third, with short producer logs | | 32.7, 26.5, 24.5, 31.0 |

The aim holds on 32 cores, and is **missed on 8 cores for three brokers**. Each broker uses about 45 CPU seconds, of which compilation and
collection are two thirds. ZGC logs hundreds of allocation stalls, but they are not the main cause: on the third machine, a heap of 1 GiB had
none and took 22.8 s, and G1 took 19.2 s. The pass over all replicas was left alone, since it takes 1.2 s beside the 2 s of the shards' restore.
