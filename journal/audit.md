# The audit on separate machines

The method and the latest results are in [journal/details/audit-checks.md](details/audit-checks.md).

## The first seven runs

Nine brokers in three racks and one client machine, each a VM with 2 cores, 8 GiB and ext4, at a
round trip of about 2 ms. The load is 23,000 new records/s over about 30 to 400 ranges.
Each row is a single run. The client machine is nearly saturated, so delays include its
queueing: the longest is 0.2 to 0.4 s without any fault. In the first 20 s, while the JVMs compile, it
is 1.4 to 4.4 s. In the direct power-loss run it was 11.4 s and lasted until 25 s; the generator itself
lagged 3.5 s then, and the rest is unexplained. The first fault comes after 30 s or more.

| Run | Commit | Acknowledged records | Splits, merges, handoffs | Violations |
|---|---|---|---|---|
| Kills, pauses, clocks, disks | `a3f416a` | 9,851,952 | 3,589, 3,342, 2,488 | 24,210 `STALE_SEQUENCE` |
| Partitions, slow disk, new machine | `24420f4` | 10,770,123 | 3,850, 3,627, 2,552 | 60,240 `STALE_SEQUENCE` |
| Power loss, buffered | `f246b3b` | 6,531,170 | 1,400, 1,033, 711 | 60,227 `STALE_SEQUENCE` |
| Control: buffered, without fsync | `f246b3b` | | 544, 231, 119 | **219,068 `LOST`**, and others |
| Power loss, buffered | `46f6a4f` | 6,547,015 | 1,434, 1,061, 1,104 | None |
| Power loss, buffered, write-through | `46f6a4f` | 6,562,745 | 1,410, 1,003, 1,043 | None |
| Power loss, direct | `46f6a4f` | 6,556,893 | 2,035, 1,723, 1,398 | None |

Apart from the control, no run lost, duplicated or reordered a record, or resumed wrongly. The first
runs found two defects, which `46f6a4f` no longer shows. The first two rows have not been repeated
since.

| Defect | Effect | Fix |
|---|---|---|
| Repeats cut the spans that a producer reports | `STALE_SEQUENCE` for sequences a few seconds old | `939e040` |
| Any forced handoff stopped the return to three racks for 5 minutes | Losing a second rack, 10 to 40 s after the first had returned, stalled up to 29% of the records until it returned too | `481fca6` |

| Fault | Longest delay from scheduled send to delivery |
|---|---|
| Graceful restart of 3 brokers in turn | 0.34 s |
| `kill -9` of a broker | 0.27 s |
| 20 s pause of a broker; of a rack | 1.21 s; 1.75 s |
| Silent cut of a broker; of a rack | 1.32 s; 1.56 s |
| A broker receives nothing | 1.40 s |
| Two racks reach only the third; a broker is cut from 5 of its 8 peers | 0.97 s; 1.69 s |
| A rack is killed, is cut from the other brokers, or sends nothing | 25.5 s, 20.2 s, 23.5 s: the second defect |
| The client cannot reach one broker for 10 s | 10.6 s: leadership moves only for faults that brokers see |
| Empty disk; machine destroyed and replaced | 0.37 s; 0.98 s |
| Clock of a broker +3 h, of a rack -3 h, and back | 0.44 s |
| Full disk, with a restart | 0.49 s |
| Disk limited to 40 operations/s | 0.51 s |
| 5% packet loss and 10% reordering at a broker | 0.29 s |
| Power loss of a broker; of a rack (`46f6a4f`) | 1.21 s; 1.24 s |
| Power loss of a rack, 7 s after another has returned | 1.22 s, 1.40 s and 6.8 s in three runs. In the last, a stream was still on two racks |
| Power loss of all brokers, restarted after 1 s | 9 to 11 s, of which over 4 s are the start of the JVM |
| All racks cut from each other for 15 s | 17.4 s |

## After the fixes

The partition run was repeated at `502b262` and the buffered power-loss run at `46ed25f`, with a client
machine of 4 cores. Neither had a violation, and `STALE_SEQUENCE` was gone. Three stalls remained:

- A rack lost power about 7 s after another had returned, and 44,580 records waited up to 8.3 s. The
  coordinator's log shows streams on brokers [1, 4, 0] and [2, 3, 5]: two replicas in one rack.
  `StreamReplacer` waits 5 s before it improves a replica set, also when only the rack spread is
  missing, and then replaces 8 streams per second. Dropping that wait is the obvious next step.
- Two partitions stalled 7% and 10% of the records for their whole 20 s: a rack cut from the other
  brokers, and one broker cut from five peers. Each came 10 s after an earlier partition had healed, so
  the same late rack spread may be the cause, but the second had cost only 1.69 s in the first run. The
  logs were not kept.

## The stalls, reproduced

A shorter schedule with the same cuts stalled three times at `46ed25f`, and this time the logs were kept.
The guess above was right for the rack and wrong for the broker, whose stall depends on where the
coordinator is. [partial-partitions.md](partial-partitions.md) has the causes and the fixes. One run
each, and neither had a violation:

| Fault | Longest delay at `46ed25f` | At `5d713be` |
|---|---|---|
| A rack is cut from the other brokers, 10 s after another returned | 20.2 s, for 28% of the phase's records | 1.26 s |
| A broker is cut from five peers, twice | 20.1 s and 20.1 s, for 5% and 6% | 1.06 s and 1.15 s |
| The client is cut from a broker | 10.8 s (earlier run) | 0.91 s |
| A rack loses power 12 s after another was started | 8.3 s (earlier run) | 1.08 s |

## The repeat after relays, security and the longest-log rule

The partition fixes, the recovery rule and the speed work had changed the code under all earlier results,
and the run with kills, pauses and clocks had not been repeated since its `STALE_SEQUENCE` defect. The
checker and the workload were unchanged.

The machines were available for 25 minutes, so the schedules were compressed. Each partition, pause, kill
and disk fault kept its duration. The gaps shrank: from 10 s to 5 s between partitions, and from 30 s to
21 s between power losses of all brokers. A clock stayed 3 h ahead for 8 s instead of 15 s, and a rack's
clocks 3 h behind for 15 s instead of 20 s. The power loss during recovery came after 8 s instead of 7 s,
because the warm-up is 1 s longer. The first three histories were checked on the client machine, at idle
priority, during the start of the next run. That may explain the partition run's 1.28 s in its first 20 s; the other
runs had 0.47 to 0.67 s.

| Run | Commit | Load | Acknowledged records | Splits, merges, handoffs | Recoveries | Violations |
|---|---|---|---|---|---|---|
| Power loss, buffered | `d2edafe` | 220 s | 4,923,547 | 1,326, 519, 1,300 | 4,459 | None |
| Partitions, slow disk, destroyed machine | `d2edafe` | 358 s | 8,147,770 | 2,995, 2,782, 3,242 | 866 | None |
| Kills, pauses, clocks, disks | `d2edafe` | 338 s | 7,732,176 | 2,774, 2,320, 2,783 | 909 | None |
| Replaced machine, then power loss, buffered | `d92c9b1` | 212 s | 4,736,168 | 1,456, 711, 1,335 | 2,091 | None |
| Control: buffered, without fsync | `d92c9b1` | 36 s | 811,930 | 533, 68, 40 | 200 | **236,348 `LOST`**, and others |

The partition run's schedule had an error: copying the programs to the replacement machine took 16 s, so its
broker joined only 2 s before the load ended. The fourth run repeats that fault with 130 s of load after the
join, and covers two changes to recovery that were made during the first three.

| Fault | Longest delay before | Now |
|---|---|---|
| Graceful restart; `kill -9` of a broker | 0.34 s; 0.27 s | 0.12 s; 0.26 s |
| `kill -9` of a rack | 25.5 s | 0.26 s |
| 20 s pause of a broker; of a rack | 1.21 s; 1.75 s | 0.95 s; 1.13 s |
| A rack is cut from the other brokers, after another returned | 1.26 s, after 10 s | 1.38 s, after 5 s |
| Power loss of all brokers | 8 to 9 s | **10.5 to 12.0 s** |
| All racks cut from each other for 15 s | 15.7 s | **17.5 s** (17.4 s in the first run) |

The first three rows had a client machine of 2 cores before, so part of their gain is the client's. After
a power loss of all brokers, one broker's log shows 6.3 to 7.2 s until it listens and 1.1 to 1.7 s more until its disk is
confirmed. The warm-up on loopback sockets accounts for up to 1 s of the increase. The rest, and the longer
delay after the cut of all racks, were not diagnosed; the machines differ between runs by up to a factor of 2.

Two findings in the logs, neither of which affected a client:

- 173 starts logged 23 warnings with a stack trace, `RejectedExecutionException: IoEventLoop is shutting
  down`, from the warm-up's acceptor thread.
- Each broker that resumed from a 20 s pause reported its disk as hung, and as recovered 2 s later. The age of
  the write in flight included the pause. The hung-disk timeout now counts only ticks that the broker ran.

Not repeated: power loss with `O_DIRECT` and with write-through (both last at `46f6a4f`, with no violation),
and the client cut from a whole rack (0.94 s at `5d713be`).

## Groups, HTTP and access control

The audit covered only the native producer and consumer, on brokers without TLS. The new checks were written from
the user docs, the OpenAPI description and the client's public interfaces.

### How a group is checked

| Option | Result |
|---|---|
| Compare the union of all deliveries with the log | Rejected on paper: at-least-once delivery allows any repeat, so a lost or a stale commit would pass. |
| Decode the group's stored cursor | Rejected on paper: it needs the product's cursor code, and checks the cluster against itself. |
| Per key, bound the start of each delivery by commits in real time | Chosen. It needs only polls and commits, so it covers HTTP workers, which have no generation. |

A false `commit` does not prove that nothing was stored, because the worker can be replaced before the response
arrives. Counting every refused commit as possibly applied would hide a stale commit that is applied and
reported as refused. So a refused commit counts as not applied if its records had been delivered again before
it was invoked. The report's `staleDeliveriesRefused` counts those cases. It was 0 in the first run, with one stall in 400
batches on a slow machine, so stalls are now scheduled by time.

The group with a checkpoint store needed no checker: its store writes the committed output as one reader's history.
The HTTP readers reuse the reader's checker too.

### Runs on one machine

Nine brokers with TLS and tokens, each in its own network namespace, with the schedules of the separate machines.
Partitions drop packets silently. A power loss is only `kill -9`, and clock steps, packet loss, and slow and full disks are omitted.
All processes shared 12 cores with other work, at a load average of about 100, so the delays mean nothing.

| Run | New records/s | Acknowledged records | Commits accepted, refused | Forbidden calls refused | Violations |
|---|---|---|---|---|---|
| Partitions, on about 2 cores | 4,500 | 1,076,238 | 1,214, 43 | 11,073 | 2 HTTP reads without an end, which left one reader incomplete; 1 `TIMEOUT` |
| Kills of brokers, racks and all | 4,500 | 542,408 | 770, 32 | 5,931 | 1 HTTP read without an end |
| Partitions, destroyed broker | 4,500 | 1,615,579 | 7,635, 104 | 23,845 | The same |
| Restarts, kills, pauses, empty disk | 4,500 | 1,354,057 | 5,099, 72 | 18,999 | The same |
| The same, with the final recorder | 7,500 | 2,331,370 | 4,016, 110 | 18,058 | None |

No run lost, duplicated, reordered or skipped a record, accepted a stale commit, or granted a forbidden call.

- **Reads without an end** were the recorder's fault. Its HTTP readers kept receiving records, but only about as fast as
  they were written, probably because the JDK's TLS ran without the optimizing compiler. The end of `untilEnd` moves with each long
  poll, so a series never arrived. The first correction restarted every read after 5 s, which moved the fixed end of a stream
  too. Now only a series of long polls is abandoned; the limit of 3 minutes is unchanged. The last run also had that compiler.
- **The `TIMEOUT` is not diagnosed.** Three forced handoffs made no progress for 30 s, which included a 20 s cut of a rack and
  many elections without a fault. Records were 10 s late in that run before any fault. The repeat did not show it.
- **In the last run, a 20 s pause of a broker delayed records by 21.4 s.** Another broker had been killed 10 s earlier, and served
  again 1 s before the pause. Two streams had both as replicas, which fits recovery's documented wait for the third replica.
- The worker process rarely held records when it was paused: it received none in 8 of 9 lifetimes of one run. The group's generations changed
  about twice a second under this churn. Most stale commits therefore came from the processing timeout.

### A revoked token could still read

A separate test of revocation found a defect. After a token had lost its `consume` right, HTTP long polls on the
same broker returned 4,000 more records 10 s later, and only then status 403. They had been prefetched for its cursor. Streams, HTTP workers,
HTTP produce and the native clients were refused correctly. With "Discard a long poll's prefetched records when the tokens
change", the same test gets no record.

## Old disks, reused names and lost majorities

Release 0.1.0 (`02c387f`) passed this audit and still lost records. The checker had no exemption for those losses. The runs
never reached them: none restored or damaged a disk, no outage exceeded about 20 s, the only topic was created before the
first fault, no name or address was reused, and nothing checked that brokers stayed up. `bin/audit schedule` now does all that.

### The schedules fail on the release

A copy of the harness ran on `02c387f`, without `cluster init` and with `cluster status` as its health check.

| Known fault | Schedule | On `02c387f` |
|---|---|---|
| A1 | `old_disk restore 0` | A read ends without 1,000 acknowledged records. |
| A2 | `old_disk restore 1 new-topic` | No read of the topic reaches its end, once the check for the `declare-lost` hint is skipped. |
| A3 | `old_disk truncate 0`; `old_disk flip 0` | A read ends without 1,000; without 20. |
| A4 | `topic_recreation` | Acknowledged records are lost. |
| A5 | `wiped_founder` | A second cluster forms. |
| A7 | `reused_address` | The new broker joins the old cluster, so the steps of A6 are not reached. |
| A8 | `same_base_port` | Both commands exit with 0. |
| | `restart_two_of_three` | They serve 31.4 s after they listen. At `d56fc1d` it is 2.4 to 5.2 s, with cold JVMs on a busy machine. |

This control found a defect in the harness: `old_disk flip` passed on the release, because later group commits followed the
flipped one. The schedule now pauses the broker at its last acknowledgement. Only its last three runs test A3 as written.

### Runs of the schedules

The brokers had default settings, except no warm-up and no optimizing compiler. The 32 cores were shared, at a load average of 20 to 160.

| Commit | Passed | Failed by the product | Failed by the harness |
|---|---|---|---|
| `73899db` | 4 | | 1 |
| `2b6f60d` | 26 | 4: F1, F2 | 6 |
| `cb6a845` | 1, the workload with 1.0 million records | | |
| `8f2a0f5` | 5 | 3: F2, F3 | 1 |
| `0424534` | 17, all random | | |
| `96baa1b` | 5 | 2: F1, F4 | 1 |
| `6a19ca6` | 4 | 1: F4 | |
| `d56fc1d` | 27, including the workload with 1,695,707 records | 1: F4 | |
| `8afe86f` | 21, including the workload with 1,127,855 records | 1: F5 | |

| | Schedule | Result | Outcome |
|---|---|---|---|
| F1 | `backup_before_growth 3 reboot`: the founders are restored to backups from before the cluster grew, rebooted and partitioned from the later brokers. | Both sides elect leaders. On contact, the restored leaders halted with `IndexOutOfBoundsException`. At `96baa1b`, two healthy brokers halted. | Restored brokers now stop with a clear error, or are ignored. **The fork remains:** they answer `TOPIC_NOT_FOUND` for an existing topic meanwhile, and one that is left running can stop a broker that joins later. |
| F2 | `scattered_bit_flips 3`: one bit flips in a different record of each write-ahead log. | Each broker dropped all its metadata, which destroyed the cluster. The first fix dropped 400 of 1,000 records without an operator's command. | The keys now wait for `--accept-data-loss`. **Records behind all three flips are then still given up**, although their bytes are intact. [scattered-damage.md](scattered-damage.md) has the later fix, after which the schedule is strict again. |
| F3 | F1, followed by emptying the restored disks | Shards with a working leader had "no reachable coordinator" for over 150 s, because the fork's higher term stayed announced. | Fixed |
| F4 | Found on separate machines, and reproduced by `event_stream_end` | An event stream with `untilEnd` took a new end whenever the broker reopened its consumer. | Fixed in `8afe86f` |
| F5 | `two_replaced_disks 6 stale-survivor`, once | One `cluster status` said that 16 groups had lost their coordinator during the request, and named no awaited broker. The next, 5 s later, was right. | Not diagnosed. Brokers marked running peers as down in that second, so the shared machine may have stalled. |

Two schedules were changed to follow the documentation after these fixes, which makes them weaker than their first versions.
`backup_before_growth` allows `TOPIC_NOT_FOUND` during the partition, empties all restored disks, and accepts the loss; in one
run, readers then got `DATA_LOST` for the 100 records from before the handoff. `scattered_bit_flips` accepts the loss, and creates its second
topic before the flipped writes.

The harness's own failures were: a retry of a lost record judged as out of order, a missing import, a deleted working directory
(three runs), a paused broker that received SIGHUP from outside the schedule, a timed-out creation that applied after the
partition, a health path that the release lacks, and a `declare-lost` that was no longer needed.

In 6 of the first 25 random runs that passed, the health was not `ok` 30 s after a round, and the schedule ran `declare-lost` without
`--accept-data-loss`. The waits that were examined were for a replaced disk beside a rebooted machine, as designed.

### Separate machines

Six runs of `0424534` had 3, 9 and 12 brokers, with power losses, old disks, kills, pauses and partitions. The control without fsync lost 77,152 records. One power loss of
all 12 brokers kept their `/dev/shm` files, and none of them reported lost writes, so the sync counter was not ahead of the disk. The five runs
with fsync had 10,264,911 acknowledged records, and F4 was their only violation. They were not repeated after the fixes of F3 and F4.

## Promised ends, refusals, membership changes and error correction

The data path, the handoff protocol and Raft's membership changes had all changed since `8afe86f`. The schedules could not
see much of that: their only producers were HTTP requests with distinct keys, no disk was ever full, and no clock moved. All hosts also
shared one state directory, in which the registry watermark is now kept. The new schedules add pipelined automatic producers, a small tmpfs per
broker, a preloaded wall clock, and dropped responses. They shorten rolls and member replacement with tuning values, so that faults hit them.

### Runs of the schedules

The 32 cores were shared, at a load average of 2 to 170.

| Commit | Schedules | Passed | Failed by the product | Failed by the harness |
|---|---|---|---|---|
| `1c99650` | The existing ones | 27 | | |
| `1c99650` | New | 11 | 2: G1, G2 | |
| `85f4234` | New | 13 | | 3 |
| `85f4234` | `workload_in_rack_cuts` on two cores | | 1: G3, G5 | |
| `f320da1` | New, and `random` | 12 | 1: G3 | |
| `602d9bd` | New | 6 | | |
| `602d9bd` | `workload_in_rack_cuts` on two cores | | 1: G5 | |
| `6e04e20` | All, then `overload` and `health_after_restore` | 46 | 4: G2 twice, G4 twice | |
| `3df618f` | Most of those with disk faults; time ran out before nine more | 25 | | |
| `58722e4` | `health_after_restore`, `old_disk restore 0`, `stale_survivor` and `retries_after_losses 1 2`, run by the model that wrote the last fixes | 4 | | |

| | Schedule | Result | Outcome |
|---|---|---|---|
| G1 | `correctable_damage 1 2` | A corrected byte was not written back. A second one in the same entry, 40 s later, made two brokers mark all their streams as damaged, so the keys waited for `--accept-data-loss`. | Fixed in `85f4234` |
| G2 | `overload 1 3` | A follower that caught up flooded its write-ahead log, and reported its disk as hung for up to 68 s. | The flood is fixed in `222ff64`. **Open:** the follower does not catch up while the overload lasts. Before that commit, two of three runs met the limit of 150 s. |
| G3 | `forced_handoffs_beside_rolls` | A forced handoff waited for a moment without any other handoff of its topic, and timed out. | Fixed in `602d9bd`. The command takes 3.0 to 3.4 s there. |
| G4 | `successive_disk_faults restore`, once in two runs; `health_after_restore` | The health was `ok` 0.3 s after a broker had started on a backup, because it trusted the marks of the earlier lineage. The schedule went on to restore the other disks, and **22 closed streams lost every copy.** | Fixed in `3df618f`: `HealthScan` counts a copy only once its lineage has been checked. The health is then `ok` after 2.8 to 4.4 s. |
| G5 | Nine brokers and all clients on two busy cores | Work waited up to 1.5 s for a core, which exceeds the failure timeouts. The topic's shard had a new coordinator about every 6 s, records were up to 51 s late, and four calls timed out. | **Open.** The history that was checked had no other violation. |

G4 was a race that the same schedule had passed at earlier commits. It destroyed the last copy only if three restarts in a row were fast enough.
`health_after_restore` reads the disk at the first `ok` instead, and failed at once. A schedule should check the claim itself, and not wait for its consequence.

The harness's failures were a checker from before the flag `full-disks` (the same history then had no violation), a wait for
decommissioned brokers to become ready, and a paused producer whose IDs did not expire because nothing kept its topic near the limit. With a
second client, 216 of its records got `STALE_SEQUENCE`; 39 of them had been stored, and none twice.

`backup_before_growth` is strict again, and passes: the registry watermark has removed the fork of F1.

### The earlier `STALLED` reports

The cause is now measured. Each long poll with `untilEnd` determines a new end, which took 16 to 20 ms at `85f4234`, whatever its size. A series therefore
reads at most about 55 times `maxRecords` per second. `long_poll_end` ran these series one after another, under 4,500 records/s:

| `maxRecords` | Polls in 10 s | Records | Polls at the end |
|---|---|---|---|
| 20 | 503 | 10,060 | 0 |
| 100 | 618 | 61,800 | 0; it was still reading the backlog |
| 500 | 506 | 64,304 | 459 |
| 5,000 | 596 | 45,058 | 596 |

The old recorder kept one `maxRecords` of 100 or more for a whole series, with TLS on a machine at a load average of 100. A series that is slower than the load
never arrives, although every poll returns records, and that is what those histories showed. The old runs cannot be replayed, so
this is a sufficient cause and not a proof. No run of this section reported `STALLED`.

### The timed-out forced handoffs

The old conditions, nine brokers on two cores with a rack cut, reproduced the same message twice at `85f4234`. One request spanned seven elections of its
coordinator (G5). The other had a stable coordinator, and waited behind the handoffs that healed the cut (G3). The old run had both a cut and many elections,
and its logs do not remain. At `6e04e20`, without starvation, all 756 forced requests of `workload_in_rack_cuts` completed, each within 1.7 s.

### Separate machines

[journal/runs/correctness.md](runs/correctness.md#on-separate-machines) has the four runs of `6e04e20`, which ran side by side. The three with fsync had 7,044,215 acknowledged
records, 3,614 splits, 3,468 merges, 3,697 handoffs and 1,426 recoveries, and no violation. They were not repeated after the fix of G4. No run covers `c752e59` (ingress groups) or
`48a3fd5` (ballots after an accepted loss).

## A failed recorder made its case hang

`workload-on-two-cores` once printed its verdict after 255 s, and then hung until its timeout of 900 s. The recorder pauses one of its worker processes most of the time.
If the recorder ends early, that process stays paused, and holds the case's output pipe open. Killing the recorder at such a moment gave the same hang and the same last lines.
The schedule now kills the recorder's process group and logs its exit code, and the case then ends. Why the recorder ended early in that run is unknown, because only the last 40 lines were kept.
