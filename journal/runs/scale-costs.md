# Costs at scale

What brokers, ranges, age and history cost a cluster. Most figures come from `bin/simulate-scale`,
which runs production brokers and a production client in virtual time, and checks that every record
arrives once and in key order. Its counts and bytes repeat exactly on one commit. Its delays include
0.25 to 1 ms per network hop and 2 ms per fsync, and **no CPU time or bandwidth limit**.

| Cost | Target | Measured |
|---|---|---|
| Keys flow again after a rack loss | 3 s | 0.84 to 1.07 s |
| Raft elections after a rack loss | About one per lost leader | 8 or 9 for 8 |
| Control traffic at the peak | Under 2% of the bytes between brokers | 0.19 to 0.25% |
| Idle cost at 300 and 30,000 ranges | Equal | Equal on the same leaders; on 90 brokers, +4% bytes and +29% tasks |
| Whole-topic cursor after churn | 8 KiB on 90 brokers, 2 KiB on 9 | 716 B and 76 B |
| Longest control task with a week of history | Well below the 500 ms timeouts | 159 ms |
| Restart with a week of data | 10 s | 8.3 to 8.6 s; 13 to 15 s on overloaded cores |
| Control traffic per broker, 1,000 against 90 | 2x | 1.2x; 2.6x and 5.6x in the 5 s after a rack's loss and return |

CPU and wall times are from a shared 32-core AMD EPYC virtual machine with a load average of 40 to 100.
Each figure is of one seed, at a commit from `fd83055` to `4ba2e0a`. Handoffs are now paced and gossip is
slower above 255 brokers, so today fewer ranges move at once than these tables show. [Ninety brokers](ninety-brokers.md)
has the runs on real machines.

## Surge and rack loss

```sh
bin/simulate-scale rack-loss --rate-divisor 20                                      # one topic
bin/simulate-scale rack-loss --rate-divisor 20 --busy-topics 4 --quiet-topics 300   # 304 topics
bin/simulate-scale power-loss --rate-divisor 50 --clients 20                        # all brokers, for 15 s
```

90 brokers in 3 racks start with 30,000 ranges. The modelled load rises from 150 k to 1.5 M records/s
in 30 s, a tenth of it on Zipf keys, and one consumer reads each topic. Ten seconds later, while
ranges still split, the rack with the most Raft leaders is cut off silently for 90 s. The simulated
rate and the policies' rate thresholds are all divided by `--rate-divisor`; a record has 20 bytes.

| | One topic | 304 topics |
|---|---|---|
| Most leaderships and replicas on a broker at the start (means) | 1 and 3 (1 and 3) | 9 and 30 (7.3 and 22) |
| Busiest leader over the mean, at the peak | 1.26 | 1.10 |
| Control bytes/s per broker at the peak: mean, busiest | 14,109; 129,102 | 18,401; 98,713 |
| Rack loss: longest delay | 894 ms | 1,069 ms |
| Elections, for 8 lost Raft leaders | 8 | 8 |
| Ranges recovered; handed off in the first 5 s | 10,828; 5,083 | 11,881; 4,955 |
| Longest delay in the rest of the outage | 21 ms | 24 ms |
| Return: longest delay; ranges recovered | 25 ms; 0 | 27 ms; 0 |
| Ranges handed off in the 5 s after the return | 39,538 | 53,447 |

The control share divides these bytes by the replication of the modelled peak: 1.5 M records/s of 220 B
to two followers are 7.3 MB/s per broker. On a real cluster, read both from
[`cluster status --traffic`](../../docs/reference/cli.md).

About 5 s after the loss and again at the return, every stream replaces a follower, which hands off
all its ranges, [a few streams at a time](../../docs/design/placement.md#the-pace-of-handoffs-and-repair).
After 60 s, Raft groups replace their lost members, with 8 leadership transfers, and
repair starts. The simulator does not show what the copies of producer state and of closed streams
cost then; `dataPlane.repairBytesPerSecond` bounds the latter.

## Slow brokers and restarts

```sh
bin/simulate-scale slow-brokers --cores 2 --brokers 6 --ranges 384 --rate-divisor 1000 --split-rate 20000
```

With `--cores`, the brokers' work takes CPU time. `slow-brokers` gives one broker a quarter of its speed at the peak, and
`rolling-restart` takes the same options and restarts one broker after another. At commit `2b734f68`, the p99 is 10 ms before
the slowdown, 263 ms in its first 10 s, and 10 ms once [placement](../../docs/design/placement.md#slow-brokers) has relieved the broker.

## Idle

```sh
bin/simulate-scale idle --ranges 300     # also with --ranges 1440 or 30000, and --brokers 18
```

| Brokers | Ranges | Leaders | Bytes/s per broker | Tasks/s per broker |
|---|---|---|---|---|
| 18 | 300 | 18 | 7,677 | 739 |
| 18 | 30,000 | 18 | 7,677 | 739 |
| 90 | 300 | 19 | 6,935 | 323 |
| 90 | 1,440 | 90 | 7,213 | 418 |
| 90 | 30,000 | 90 | 7,213 | 418 |

Ranges cost nothing. A topic takes one leader per 16 created ranges, up to the broker count, and each
leader exchanges heartbeats with its followers. On 51 real processes with `-XX:TieredStopAtLevel=1`,
a broker sent 6.5 and 6.6 kB/s of control traffic at 300 and 30,000 ranges, and took 6.5% and 7.4% of a
core (one run of 20 s each, in the cluster's first two minutes).

## A month of churn

```sh
bin/simulate-scale churn --ranges 1440 --rate-divisor 100 --split-rate 200              # 90 brokers
bin/simulate-scale churn --brokers 9 --ranges 144 --peak 150000 --rate-divisor 20
```

A day is compressed to 230 s: a swing from a tenth of the peak to between half and all of it, a
graceful restart, a crash, and the swing back. Every seventh day adds a rack outage of 20 s. Streams
roll every 30 s. The policies keep their time constants, so each swing splits and merges fully.

| Sampled twice a day | 90 brokers, 30 days | 9 brokers, 30 days |
|---|---|---|
| Runs at night: first week, last week | 90 to 108, 90 to 108 | 9, 9 |
| Runs at the peak: first week, last week | 110 to 124, 108 to 129 | 9, 9 |
| Most open streams, with the targets of running rolls | 117 | 9 |
| Largest cursor | 716 B | 76 B |

A topic with up to 12 leaders has one run per leader. A larger one is compacted to that when it
exceeds 4 runs per leader, or 1.25 while it is quiet. The 90-broker run is of commit `fd83055`, before
the [limit on a returning rack's first brokers](../scale-costs.md#the-first-broker-of-a-returning-rack-took-everything).

## A week of history

```sh
bin/simulate-scale history                    # also with --closed-streams 0
bin/measure-restart /var/tmp/rangelog-restart
```

Production commands build one shard with 32,768 ranges and 200,000 closed streams, which is a week at
the peak. The table has the worst and the best of three repetitions in one JVM, with a broker's
JVM options.

| Longest task of the control loop, CPU time | No history | A week |
|---|---|---|
| Snapshot (1.7 and 32 MB) | 19, 11 ms | 125, 66 ms |
| Restore of a snapshot | 62, 9 ms | 112, 41 ms |
| First 2 s of a new coordinator | 81, 7 ms | 159, 13 ms |
| Rack loss, until repair has started | 22, 8 ms | 37, 19 ms |
| Live heap | 6 to 8 MB | 86 MB |

Heap and snapshot time are linear in the history, so allow 90 MB of heap and 0.1 s per week at the
peak. A member that is elected before it has finished a restore does the rest in one task, which
takes up to a few seconds.

`bin/measure-restart` gives one real broker that snapshot and its share of the streams: 6,703 sparse
files of 1 GiB with one record each. From the command's start to the first acknowledged record took
8.5, 8.6 and 8.3 s on 4 cores, with a warm page cache. That includes the 3 s JIT warm-up, the 1 s wait
of a sole broker, and the whole restore, since the broker is its own coordinator.

## 1,000 brokers

```sh
bin/simulate-scale rack-loss --brokers 1000 --ranges 300000 --peak 10000 --rate-divisor 1 \
  --forced-splits 3000 --outage-seconds 30      # 20 GiB of heap, about 30 minutes
bin/simulate-scale rack-loss --ranges 27000 --peak 900 --rate-divisor 1 --forced-splits 270 --outage-seconds 30
```

| 300 ranges and 10 records/s per broker | 90 brokers | 1,000 brokers |
|---|---|---|
| Until all serve, when all start within 1 s | 1.1 s | 2.0 s |
| 3 forced splits per broker | 0.1 s | 0.1 s |
| Control bytes/s per broker: steady | 7,725 | 8,981 |
| In the 5 s after the rack loss | 10,974 | 28,466 |
| In the 5 s after its return | 27,460 | 152,899 |
| Control links per broker: steady, after the return | 16, 50 | 22, 75 |
| Rack loss: longest delay; elections for 8 lost leaders | 893 ms; 8 | 839 ms; 9 |
| Return: longest delay; ranges recovered | 23 ms; 0 | 18 ms; 0 |
| Largest cursor | 669 B | 7,669 B |

### Many brokers per machine

- **Divide 300,000 ranges among topics.** A coordinator evaluates a whole topic in one task per second.
  With 51 real brokers at 17 per 4 cores, one topic of that size caused 16 elections in 45 s; no
  send failed. `coordinator.placement.createdRangesPerLeader=300` keeps the stream count low.
- **Mind the [limit on ranges](../../docs/develop/java-client.md#administration)**, which follows each broker's heap.
- **Raise the timeouts on shared cores.** In that run, without JIT warm-up, the first topics caused at least 27
  needless recoveries. The settings are `cluster.timeouts.peerTimeoutNanos`, `cluster.raft.minElectionTimeoutNanos`
  and `maxElectionTimeoutNanos`, `coordinator.seal.responseTimeoutNanos` and `dataPlane.leaderTimeoutNanos`.
- With `warm-up=0s`, `delivery-threads=1`, `storage.tailCacheBytes=4194304` and `-XX:TieredStopAtLevel=1`,
  the median broker had 178 to 203 MiB resident, and the largest 527 MiB.

## Tests

`ScaleCostTest`, `LargeClusterPlacementTest`, `TopicShardTest` and `SwimSimulationTest` check small
versions of these figures, by counts and bytes.
