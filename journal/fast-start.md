# A fast start: the ahead-of-time cache, or no warm-up after a crash

## Problem

After a power loss on 90 machines, brokers listened 8 s after their start. The [warm-up](jvm.md) is about 4 s of that. The plan was to replace it with JDK 25's ahead-of-time cache and its method profiles.

## Measured

The machine had 32 idle EPYC cores. Six brokers of 2 cores took 120,000 records/s from 20 clients on 4,096 ranges, with 2 ms added to each fsync. All were killed for 2 s, and 20 s later one rack was restarted gracefully.
Two variants ran at a time on separate cores, and the pairs alternated three times. The cache of 55 MiB was trained by a start with 15 s of warm-up. No run had a violation. The commit was 26bd9864.

| Variant | An empty broker listens after, in s | Longest delay of the kill, in s | Longest delay of the graceful restart, in ms |
|---|---|---|---|
| Warm-up of 3 s | 5.0, 5.1, 5.3 | 9.5, 9.2, 9.4 | **69, 93, 125** |
| No warm-up | 1.2, 1.3, 1.3 | **6.9, 6.7, 7.0** | 276, 322, 406 |
| The cache, and no warm-up | 1.0, 1.0, 1.0 | 6.5, 6.4, 6.1 | 436, 244, 401 |
| The cache, and a warm-up of 1 s | 2.3, 2.5, 2.8 | 7.4, 7.4, 6.5 | 330, 237, 467 |

**The cache does not replace the warm-up.** It holds no compiled code, and its profiles did not shorten the graceful restart. With our options, JDK 25 also reports that it has no linked classes, so every lambda is still linked at run time.
Replacing `--add-opens` did not change that. The likely cause is ZGC, for which JDK 25 archives no heap objects, so try the cache again on a JDK that does. Its gain of 0.5 s is not worth a training run for each build and JDK.

## Choice

The warm-up is free in a planned restart, where other brokers serve the keys. After a crash, keys may be waiting for this broker. A broker therefore skips the warm-up if it has streams and its last process did not stop gracefully.
That takes the second row for the kill and the first for the restart. The combination itself was not timed.

An earlier [single run](failover-timelines.md) found no gain without the warm-up. It had an outage of 12 s, whose backlog probably hid it.

| Cost | Size |
|---|---|
| A broker that crashed alone joins cold. | Expect the second row's 0.3 to 0.4 s, and more in a surge. |
| The warm-up now follows the opening of the storage, instead of overlapping it. | A planned restart of a large directory takes up to 4 s longer. |

Skipping it only while no seed answers would avoid the first cost. However, the last brokers to start would then warm up, and recoveries after a power loss wait for them.

## The steps of a restart

Six brokers of 4 idle cores, with TLS, took 60,000 JSON events/s from 100,000 named IDs, and were all killed for 8 s (89b17fde, three runs). The page cache stayed warm.
One run on 90 machines lost power at 1.5 M events/s. Its time 0 is when the first broker listened.

| Step, in seconds | Six brokers, from their start | 90 brokers |
|---|---|---|
| All listen | 3.2, 2.6, 2.6 | 7.2; half of them after 2.3 |
| All shards have leaders | 4.4, 3.6, 3.5 | 7.9 |
| The recoveries have ended | 4.9, 4.1, 4.1 | 8.1 for two thirds, and 13.5 for the others |
| All keys are open | **5.6, 4.7, 4.7** | Not within 47 |
| Deliveries are live again | After 11, 10, 9 | Not within the run |

**Six brokers about meet the goal of 5 s. The 90 did not recover under load.** From 15 s on, the cold brokers were saturated by the backlog. They reported each other as down 4,375 times in 54 s, and the shards kept changing leaders.
Five coordinators started 438 further recoveries within 30 s, and some keys waited 27 s for their producer state. The longest delay was 120 s, and 46 group commits failed. Why the control plane starved was not traced.

With 100,000 closed streams, a sole broker acknowledged its first record 11.2, 9.2 and 10.8 s after its start (`bin/measure-restart DIRECTORY PORT 100000`, on tmpfs, and 8 shared cores at a load of about 50).
That includes the restore of a shard with 200,000 streams. On a real disk, the script's set-up timed out twice, so a start with a cold page cache is not measured. [An earlier release](closed-stream-memory.md) was measured with 365,000, where opening the storage takes longer than the warm-up.
