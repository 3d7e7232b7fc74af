# Costs at scale

## Problem

No steady cost may grow with ranges, history, age or broker count. Until this work, only SWIM and
formation had run with more than 15 brokers under a measurement. `bin/simulate-scale` now runs whole
brokers at 90 and 1,000, and counts per period. [The manual](runs/scale-costs.md) has the current
figures. All times here are from a shared machine with a load average of 30 to 100.

The first run at 90 brokers already met the stated targets: a longest delay of 0.89 s after a rack
loss, and 8 elections for 8 lost leaders. The bottlenecks were in the other columns.

## One leader more or fewer moved most ranges

The target layout gives each leader one contiguous run, so a change of the leader count shifts every
boundary. By that argument, even one broker's restart costs handoffs on most brokers.

| 90 brokers, about 33,000 ranges | Target layout | Shedding the excess |
|---|---|---|
| Ranges handed off in the 5 s after a rack loss | 25,650 | 5,079 |
| In the 5 s after its return | 25,259 | 11,340, which is the minimum of a third |
| In the first 20 s of load | 8,995 | 234 |
| Runs afterwards | 90 | 101 |

The two columns used rate divisors of 10 and 20. Pacing the target layout was rejected on paper: it
moves as much, and is unbalanced meanwhile. `ExcessShedder` (`0049e3f`) moves load only from leaders
above their share, whole runs first, to an adjacent leader where one has room. Each transfer may add
a run, so the target layout remains for 12 leaders or fewer, and as the compaction.

The first limit for a quiet topic was 2 runs per leader. Runs then rose from 90 to 170 in ten
simulated days, which is bounded but is the creep that was to be avoided. The limit is now 1.25 while
quiet and 4 while busy. The price: under light load, a rack loss still triggers the target layout.

## Uneven first placement

| | Before | After |
|---|---|---|
| Most replicas on a broker, one topic (mean 3) | 4 | 3 |
| Most leaderships, 304 topics (mean 7.3) | 11 | 9 |
| Most replicas, 304 topics (mean 22) | 27 | 27, and 30 since the follower relief below |

The least used of two follower choices, taken greedily, leaves two to four replicas per broker. All
leaders of a topic now prefer the same choice, which is a permutation. Leaders were the better of two
random brokers by gossiped load, which a burst of creations outruns. Each shard now fills the brokers
evenly by its own count, from its own starting index. Quiet topics' replicas did not improve.

## The first broker of a returning rack took everything

On the seventh simulated day, one broker held 33 replicas against a mean of 3. Rack spread is
restored without delay, every stream needs the returning rack, and the coordinator saw one of its
brokers before the others. Single rack loss runs had missed it, probably because all 30 appeared
within one maintenance interval.

`FollowerBalance` (`b0114ee`) waits up to 30 s for the rest of the rack once a broker has its share,
and replaces a follower above 1.5 times its rack's mean plus one. Two guesses for that limit were
wrong. A slack of three left 8 replicas against a mean of 3.9. A floor of three moved 130 of 660 new
streams, because a shard's quiet topics have adjacent leaders. The floor of six still moves 74 once:
the counts are per shard, and a busy topic beside quiet ones exceeds it.

## A healed partition made healthy brokers look down

| Cause | Evidence | Change |
|---|---|---|
| Each side adopted the other's verdicts, and pinged each subject | 240 brokers: 117 links per broker after the return (17 when steady), and one recovery | A verdict on a member that is alive here waits 3 s: 66 links, no recovery. At 1,000 brokers, 75 links. |
| Frames from the start of the partition arrived when it healed | 90 brokers, 30 s outage: 6,371 ranges recovered | The same wait for suspicions from a dead sender: 1,818 |
| The sender's refutation overtook those frames | | Also for 1.5 s after its return: 0 |

The 90 s outages had shown none of the last two; links are closed after 60 s of silence. Ignoring
such verdicts was rejected, because a member that missed a suspicion learns of the death only
through them.

Not solved: every member refutes after a partition, and each refutation goes to every neighbor. That
is 147 kB/s per broker for 5 s at 1,000 brokers, against about 27 kB/s at 90.

## A week of history

200,000 closed streams and 32,768 ranges in one shard, with the broker's JVM options. Each cell is
the longest task of the control loop, as the first and third repetition in one JVM.

| | Generated messages | One element at a time | Final |
|---|---|---|---|
| Snapshot | 976, 654 ms; 400 MB allocated | 242, 133 ms; 169 MB | 93, 85 ms; 70 MB |
| Restore | 1,393, 592 ms | 911, 427 ms | 113, 51 ms |
| New coordinator | 416, 180 ms | 84, 12 ms | 158, 14 ms |
| Rack loss | 603, 523 ms | 40, 12 ms | 33, 14 ms |
| Heap | 141 MB | 82 MB | 84 MB |

- **The known problem was the smallest of three.** The restore and the repair scan were as long as
  the snapshot, and a rack loss causes both.
- **Streaming the generated messages** was expected to fix both directions. It barely helped the
  restore, and was not committed. The encoder now writes fields directly. The decoder keeps the
  generated parsers, and runs 2,048 elements per task while a follower's commands wait behind it.
- **The repair scan** runs 2,048 streams per task; the last two columns both have it.
- **The heap** fell through shared replica lists, and lists instead of trees in the run index. The two
  were not measured apart.
- **A packed format** would be smaller, but a broker of the previous version could not install it
  during a rolling upgrade. It was not built.

The snapshot is still one task, linear in the history: by extrapolation, a month at the peak takes
0.3 to 0.5 s.

## 1,000 brokers

| Bottleneck | Before | After |
|---|---|---|
| Each registration was a new registry version, which every broker fetches whole. Versions are now a tick per 50 brokers apart. | 690 kB per broker during formation | 85 kB |
| The liveness review visited every broker four times a second. It now visits those that are down, slow or in doubt. | 26% of the simulator's CPU | Not among its 60 largest entries |
| An isolated rack asked for each shard's leader ten times a second. It now backs off to once. | 436 B/s per broker, at 90 brokers | 43 B/s |
| Gossiped load is 22 s old | | A slow disk is gossiped urgently, and balancing across topics waits 45 ms per broker. Neither was measured at this size. |

The planner searched a tree for each range, each second; it now walks the estimates once. Its share
of the simulator's CPU only fell from 5% to 4%, of a total that fell by a third, so about 0.15 s per
second remain at 300,000 ranges in one topic. On real processes at 17 per 4 cores, such a topic
caused 16 elections in 45 s. Evaluating a topic in slices is the next step; until then, that many
ranges belong in several topics.
