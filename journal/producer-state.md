# Producer state: one page format for transfer, checkpoint and durability

**Problem.** A new leader needs every stored sequence of its interval (I5), on a majority and durably,
without pausing the data loop for a table of 20 MB.

**First plan, dropped before it was written.** Log each imported page as it arrives, take a full
snapshot every 30 s, and count a replica's own blocks as durable coverage because they can be
replayed. Two faults showed on paper:

- Replay needs the stream's closed end. If all replicas lose power before they hear of the closure,
  and retention deletes the stream meanwhile, the coverage is gone and the interval can never open.
- A full snapshot of 500,000 entries stops the data loop for tens of milliseconds.

**Choice.** Entries are linked in the order of their last change. A page holds the entries changed
after a version, and only a page that reaches the end holds coverage. A peer pulls such pages, the
checkpoint appends them to a state log, one per loop pass, and compaction collects them from version
0. "Durable coverage" for an open marker means that the pages through now are fsynced, so it does
not depend on any stream. Retention keeps a stream while an open marker still waits for it.

**Fences after deletion.** The starting design keeps a fence until the leader's incarnation has
ended, which no replica can know for sure. Each broker instead stores the highest deleted stream ID
per shard, and never activates a stream at or below it. A live stream that is refused by mistake
loses one follower and is replaced.

**Followers do not resume after a restart.** Any stream found on disk is fenced. The fence then needs
no record of its own, and no marker is ever replayed. The cost is one recovery per stream when a
follower restarts, which takes about as many fsyncs as the handoff that would replace it.

## Holes that nobody reports

A gapless producer with occasional repeats got `STALE_SEQUENCE` after 17 s on nine brokers. Repeats
cut the span that the client reports, and a broker that sees a third of the sequences reached its
cap of 1,024 spans. Reading the code showed a second cause: the last records of a process are never
reported, and its successor with the same ID cannot report them.

| Change | What it removes |
|---|---|
| Repeats have their own tracker in the client | The cut spans |
| A flush sends the spans in a section without records; the leader adds them to its next block | The holes of a process that ends in order. A block of its own is not needed, since only a block makes a replica drop spans. |
| The cap is 65,536 spans, within a budget per broker | Errors after a crashed process, whose holes remain. The old cap also had no total: 500,000 producers with gaps could have taken 8 GB. |
| Unions of more than 16 spans merge two sorted lists | One array move per span, which is quadratic for interleaved sets |

## Rows instead of objects

An entry was six objects or references of about 200 bytes in all, in a `HashMap` that rehashes
everything at once. It is now 72 bytes in chunked arrays, by layout, and the table grows by linear
hashing, one bucket per insertion. A set of several spans stays an object. Pages shrank from 128 to
64 KiB to halve the longest task, and expiry removes at most 4,096 rows per topic and tick. These
were not timed one by one.

In a CPU profile of `producers.json` at half its rate, on an overloaded machine, the data loop
spent 38% in `send`, 8% adding blocks to the table, 2% looking up records and 2% exporting pages.
Since socket writes dominate, the heartbeats of idle connections, which all left in one loop pass,
now leave in groups of 32 over half a tick.

## The ID limit on a cluster

Only leaders checked the limit, against their own table. A follower now states its room in its
heartbeat, and a leader admits an ID only if all replicas have room. A producer that reports
acknowledged sequences is not new to the cluster, and passes up to twice the limit. Imports cannot be
refused one ID at a time without losing deduplication, so they stop altogether at four times the
limit: the range stays closed on that broker, which keeps its heap.

That state was reachable. IDs that each write to one replica set, such as one ID per batch, fill every
broker to the limit with different IDs, and a few handoffs then form a union of many times the limit.

| Option | Verdict |
|---|---|
| Drop the rows that do not fit, and give unknown IDs a stale floor | Rejected on paper. Unions spread the floor to all brokers, and it would refuse honest producers for a week. |
| Give each of N brokers 1/N of the limit | Rejected on paper. A topic on one of 90 brokers would get 11,000 IDs. |
| Sum the IDs that each leader has admitted first | Rejected on paper. A producer whose first batch reaches 90 leaders counts 90 times. |
| Gossip a distinct-count sketch per broker | Built. It adds 64 bytes to the gossip of a broker with over 1,024 IDs. |

Every broker merges the sketches and refuses new IDs at 1.5 times its limit, so the union of all
tables stays under twice the limit. A Prepare also fails at three times the limit, where a dropped
handoff costs nothing, and leaves the rest for Opens. `producerIdsOnDisjointBrokersFitOnOneReplicaSet`
fills four disjoint replica sets and then moves everything to one.

## Pages in change order never ended under load

On nine overloaded machines, streams that a recovery had opened waited about 60 s for their open
markers. A copy followed the change list to its end, one page of 64 KiB per round trip. Rows that
changed meanwhile moved to the end again, so a copy ended only if the network was faster than the
producers. At 100,000 producers a broker changes about 50,000 rows per second, which is within a
factor of three of what pages carry at a 20 ms round trip, even without overload.

Doubling the page size on each lap was considered. It needs the whole table in one page in the worst
case, and blocks the data loop for that long. A *scan* now records the version and coverage at its
start, and visits each row once, in row order. Sets only grow, so it ends with everything that this
coverage stands for. An incremental scan reads one version per row instead of only the changed rows.
A compaction no longer ends in the present, so it also keeps the pages that were appended while it ran.

## Scans broke the rolling upgrade

The first version of scans dropped `through_version` from pages. A review (model-reviewed) found that an
older broker could then finish no copy from a newer one, nor a newer one from it a copy of several pages.
No test mixed versions. A request now says whether its sender supports scans, and the change order
remains for those that do not.

Six broker processes were upgraded from 3fd3b87, one every 16 s, under the audit at 2,000 records/s and
with 64-byte pages. One run each, on a shared and overloaded machine:

| Target | Longest acknowledgement | Handoff calls that timed out | Recoveries | Lost or repeated records |
|---|---|---|---|---|
| Scans only | 24.0 s | 2 | 146 | 0 |
| Both orders | 2.3 s | 0 | 36 | 0 |

The change order was removed later, because 3fd3b87 was never a release. Stored pages still load.

## 500,000 producers on a quiet machine

**Roofline.** One record per request costs a leader a read and a write of about 15 µs each, so 17,000
records/s take half a data loop, and three quarters after a kill. The table adds a few cache misses per
record and replica. Its checkpoint is 24 bytes per change, 1.2 MB/s.

The first run of `producers.json` had a peak every 5 s, and a kill cost 2 s. A profile of the seconds
after a kill showed two causes:

- Three quarters of a checkpoint's samples were in the search for its first row, backwards through all
  changes in one task. The pages then left in one burst.
- The survivors copied the whole table from each other, although both had it. Their own replica had not
  provided the coverage within the 25 ms after which they ask another.

A large table is now appended after 16,384 changes, at one page per 4 ms unless a seal waits, and
continues from the last page's end. A broker waits for its own replica for 1 µs per producer, up to
400 ms. The changes were timed together, one run each, at 50,000 records/s on 3 brokers of 4 cores:

| | p99 outside the failover | Worst second before the kill: p99 | Longest delay after the kill |
|---|---|---|---|
| Before | 42.2 ms | 61 ms | 2,023 ms |
| After | 15.7 ms | 23 ms | 967 ms |

The kill still missed its 500 ms. [handoff-pause.md](handoff-pause.md) traces the rest.

## Half-length runs, old against new

`producers.json --time-scale 0.5` ran alternately on a quiet 32-core machine, with 0 violations. The new
commit's third run was skipped for lack of machine time.

| | p99 outside the failover, ms | Maximum outside it, ms | Longest delay after the kill, ms | Resident, MiB |
|---|---|---|---|---|
| `4ba2e0a` | 17.2, 30.7, 17.8 | 53, 202, 58 | 2,834, 2,343, 334 | 735, 745, 742 |
| `e2cdc25` | 166.9, 29.8 | 469, 213 | 281, 3,080 | 678, 671 |

In both commits a kill costs either about 300 ms or over 2 s, so these runs show no gain. The p99 outside the
failover may have regressed. Halving the run also halves the warm-up and the gaps between events. No run was traced.

## A slow kill is spent in the generator's JVM

These runs are of `29bee7e`, with 0 violations and 0 failed sends, on a **noisy** host.

| Length | Steal time, s | p99 outside the failover, ms | Median p99 of a second before the kill, ms | Longest delay after the kill, ms | Recovery, ms | Resident, MiB |
|---|---|---|---|---|---|---|
| Full | 176 | 150 | 83 | 1,425 | 25 | 635 |
| Full | 220 | 243 | 93 | 537 | 173 | 664 |
| Full | 175 | 399 | 78 | 485 | 157 | 671 |
| Half | 85 | 116 | 67 | 438 | 26 | 652 |
| Half | 117 | 479 | 87 | 1,262 | 19 | 651 |

A full listen backlog and SYN retransmissions were wrong guesses: the kernel counted no listen overflow in any run,
and no retransmitted SYN at the two slow kills. In the last run, all 1,000 clients had seen their connection close, and
the open marker was appended, 200 ms after the kill. Yet their 330 new control connections were spread over 1.2 s.

Two shorter runs took a thread dump of the generator 250 ms after the recovery began. In one, 889 client threads
stood at the first lambda of `RouteTable.applyClose`, and the JVM defined 1,228 classes for the lambdas of that
class, until 9 s after the kill. In the other, 612 threads stood at a lambda in `Sender`, and 218 waited for a
class loader's lock. The dumps and the class loading log disturb the runs: the delays were 10.0 and 6.9 s, after
recoveries of 19 and 24 ms.

The generator runs 1,000 clients, with a thread each, in one JVM. The first kill sends all of them into code that has
never run, and every thread that reaches an unlinked `invokedynamic` links it again. A process with one client pays
for that once. The runs of 2.3 to 3.1 s above were not traced, so the same cause is likely for them, not shown.

Three runs of 38 s killed one broker at 15 s, restarted it at 19 s, and killed another at 34 s, when that code was linked.
They kept the class loading log, which probably lengthens the first kill: no run without it exceeded 5.5 s.

| Steal time, s | Longest delay after the first kill, ms | After the second, ms |
|---|---|---|
| 82 | 13,631 | 733 |
| 27 | 7,143 | 492 |
| 41 | 8,061 | 680 |

**Not built.** The generator could take one client through a closed connection before the load starts, or the clients
could run in several processes. Until then, the first kill of this scenario measures the generator as well as the brokers.

**The p99 outside the failover** shows no regression, but the noise would hide one. One half-length run of `4ba2e0a`, with
208 s of steal time, had a p99 of 502 ms, a median second of 102 ms, and 5,472 ms after the kill. Two things raise the figure:

- In the sampled runs of the new commit, each data loop was 85 to 100% busy before the kill, against a roofline of 50%.
- The report counts 5 s after a restart as disturbed, but the broker listened only after 5.5 to 6.2 s, in both commits.
  Its return recovers the two other streams, and held the maximum outside the failover in all five runs of the first table.
  The restart event should end when the broker serves. That was not changed.

## Producer state without a copy

A simulated run stopped for good, with healthy status. One follower had never copied the state of the topic's first stream,
retention deleted that stream, and the two other disks were damaged one after the other. Every later Open waited for that coverage.

An Open that is 5 s old now shows in health, with the sources that are down. Its leader scans the tables of all live brokers.
Once every source has replied or is declared lost, it covers the positions that retention has deleted, and logs a warning. The timeout
only widens the search. The send time floor then refuses old retries of automatic producers. A named producer's retry of such an
expired record is stored again, since nothing is left to recognize it by.

The first version stored records twice in 8 of 31,948 simulated runs: it sorted runs by their end only, and took a retained run for deleted.
A review (model-reviewed) also found that it searched while only followers lacked the state, and took a new disk's reply for the old one's.

## The cost of 100,000 named IDs

At 150,000 records/s of 216 B, three one-core brokers took 15,800 ns per record, and the aim was 0.3 times that. In a profile, the data loop was 55% of a broker. Applying blocks to the table was 15% of that loop,
the leader's lookup 9%, checkpoints 7% and pending sequences 5%. All producer state is thus a fifth of the broker, and cannot reach that aim; the rest is [per commit cycle](commit-cycle.md).

- **Checkpoints** started after every 16,384 changes, so each replica encoded a row for most records. They now run every 5 s and at seals. The limit had bounded a seal's wait for its rows, but no record waits for that.
- **A block's rows are looked up once,** in passes whose cache misses overlap. They were prefetched to a fixed depth, and then looked up again.

Both together lowered the p99 from 47, 57 and 81 ms to 21 and 23 ms. The brokers' CPU time stayed within the noise, at 2.42 to 2.54 cores before and 2.44 and 2.49 after, probably because freed time became more cycles.
The two were not measured apart. With the timed commit cycle too, `07f2689b` took 1.46, 1.48 and 1.25 cores, with a p99 of 22, 31 and 16 ms. That is 8,300 to 9,900 ns per record, or 0.5 to 0.6 times the earlier runs, which were on another machine of the same type.
Applying summaries without objects was not built: parsing them is 2.3% of the loop. The leader still looks a row up at admission and again at the commit.
