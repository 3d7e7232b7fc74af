# Leads of the fourth testers of 0.4.0

Independent model testers noted these, and had no time to run them. Later fixes have settled some. A name such as `core-02` is a tester's own number for a find, and "I" is that tester. Their scripts are not in the repository, unless a path starts with `cases/`.

## The core, at `3c996f6e`

**Finds.**

Neither loses, repeats or reorders a record. Both take 9 or more brokers, where a client with a backlog changes between its forwarder and the direct path every 1 to 2 s. That cause is from reading, and the controls support it.

| Case | Takes | Breaks |
|---|---|---|
| core-01: path changes waste most of a produce quota, also for clients of 0.3.0 | Plain use | TK7, TK8 |
| core-02: a burst that 0.3.0 stores in 7 s times out | 400 ms per fsync | A2 |

**Runs without a violation.**

The machine's load average was 130 to 380, so these judge no delay. The checker of `core-lib` reported all 12 mutations of a passing history. `ContractLoad.java` had no such test.

| Load | Setup | Records |
|---|---|---|
| core-lib | 4 brokers with an archive: ordinary faults, a seal stall, a power loss, an accepted loss, a restore of directories | 94,000 |
| core-lib | 3 brokers with tokens and changing quotas: ordinary faults, a drain, a paused client, and `ContractLoad` | 24,000 |
| core-lib | 9 brokers with tokens and quotas: three partial partitions, slow disks, a seal stall, values of up to 20 KB | 5,800 |
| core-lib | 9 brokers with a backlog under a produce quota, as in core-01: values of up to 60 KB, and a kill | 4,000 |
| core-lib | 5 brokers: 3,000 splits under 600 held cursors, a quorum loss, a rack loss, clock steps | 26,000 |
| core-lib | The client of 0.3.0 on 3 new brokers: ordinary faults, an accepted loss, a restore of directories | 36,000 |
| consumers/lib | 4 brokers, 19 faults, filters, skips, a checkpoint store | 94,000 |
| commits/lib | Full ext4 disks, power losses, quorum losses | 112,000 |
| `core-lib/run-history` | Two seeds, each with a restore from the archive | |
| Bursts of 55 MB | 3 brokers with 400 and 700 ms per fsync, also with handoffs; 9 brokers behind a client link of 16 Mbit/s | |
| A consume quota | 14 consumers and workers of one token got its full rate, with handoffs | |

**Promises.**

- **Checked against the records:** B1 to B6, B8; D1 to D4, D10, D13; O1, O2, O4, O5; C1 to C14; U1 to U3, U5, U9; A1; I6, I8; G1, G7, G17; S1, S2 (an in-memory store); J2, J5; HF1, HF4, HF6; SK1, SK2.
- **Checked in part:** C5 and C6 (loose bounds); O3 and U4 (as the loads use them); U10 (the refusals); D5, A2, A3, A11 to A13, A15, R1 (outcomes, not times); G2, G3, G5, G6 (repeats and commits, not pauses);
  G10 (the first batch), G11, G12, G16; J7 (the count); SK3, SK5; TK7 and TK8 (below 9 brokers).
- **Not checked:** B7, B9 to B11; D6 to D9, D11, D12; U6 to U8; the limits of A4 to A10; A14, A16 to A18; I1 to I5, I7; G4, G8, G9, G13 to G15; S3 to S9; J1, J3, J4, J6, J8 to J13;
  R2 to R10; HF2, HF3, HF5, HF7; SK4, SK6, SK7; HTTP beyond long polls, Kafka, Flink, rights and the operator's commands.

**Leads.**

1. Seen once: a live consumer of 20 KB/s fell 85 s behind, beside 12 replaying consumers of its token, with a quota of 200 KB and a handoff every 2 s. The known issues say "over 10 s".
   By reading, a session gets one frame per pause, however small, and each short stream needs its own.
2. From reading: the cause of core-02 should also slow the drain after an outage, and producers with a long round trip. It should be worse on 90 brokers, where the rate per leader is nearly always below 256 KiB/s.
3. From reading: any reconnection during a quota pause pays for its held request again, also below 9 brokers. A client that is restarted repeatedly adds to its token's debt and stores nothing.
4. From reading: after `group reset` to an earlier cursor, a running Java worker that had exceeded its processing timeout keeps its `replayEnd`. It then polls 16 records at a time for up to ten processing timeouts.
5. Not run: the budget of peer queues (`computeQueueLimit`) with many stalled peers.

## Clients and connectors, at `3c996f6e`

The finds are `clients-01` to `03`. This list is model-written.

**Seen, but without a case.**

1. **A partial commit over HTTP wastes a consume quota.** A Python worker that commits 20 records of each batch got 8 KB/s of its 100 KB/s, in two runs. Each next poll rewinds and fetches again. Its output was an exact prefix.
2. **With a store, only the first partial commit of a batch succeeds.** Later ones return `False` and write nothing. That is safe, but python.md does not say it.
3. **Kafka's Java client under a quota and faults** timed out and reconnected about 70 times in one run, which looks like `clients-03`. Five producers had not drained their backlogs when the run ended.
   Three of their last records counted as missing, probably because the producer was still running during the check.

**By reading only.**

4. `clients-03` with a producer without idempotence, which is librdkafka's default: each timed-out copy should be stored, so a quota alone would multiply its records.
5. The Python and TypeScript clients resolve `earliest` for the whole topic even with `key`. A damaged object of other keys should then fail that read, unlike in Java.
6. An HTTP worker keeps its consumer's `ARCHIVE_DAMAGED` until it joins again. After a fix of `clients-01`, check that a worker continues once the object is back (AR10).
7. Behind nginx with its default HTTP/1.0, the gateway sends no status 102, so a quota's delay should count toward the Python and TypeScript timeouts.

Not run: Flink (only read), a change of the CA, the console, the examples, MirrorMaker, and upgrades. No load used a forwarder, as far as one broker's metrics show.

**Runs without a violation.**

All but the first used TLS and tokens.

| Run | Size |
|---|---|
| Python and TypeScript stores that commit each batch in steps | 1,000 records, exact |
| Sixteen consumers under consume quotas: Java, Python, bounded, filtered, by key, event streams, and workers with and without PostgreSQL | 23,370 records without faults, and 25,280 under kills, pauses, partitions, splits and renewed certificates. The worker of lead 1 did not finish. |
| Eight producers and four readers with tokens for named topics only, on five brokers with an archive and a local retention of 1 s | 207,563 records, 13 faults |
| Java 4.1 and 4.4 and librdkafka producers with large and compressed batches, including split ones, while one or two of five brokers fail | 40,000 records of 5 to 40 KB, 6 faults |
| Eight light producers beside a busy one of their token, under a saturated quota | All acknowledged, exact |
| Thirty Python producers that wait up to 200 s for a quota, with a kill of the leader | 300 records, exact |
| One broker's certificate expires while it runs | The command line, HTTP and kcat continue, and the health names the cause. |

## The operator's tools, at `3c996f6e`

A model that wrote none of the product tested unchanged brokers as separate processes, for 45 minutes. The load average was mostly above 140, so nothing here judges a delay.
Each find showed at least twice, and passed with `--control`. For 04 and 06, one of the two runs was an exploratory script. 05 is the only one that drops acknowledged sends.

**What held.**

- **Random maintenance,** two runs of 500 s with `operator-lib/run_maintenance_faults.py SEED SECONDS [up]`, from a checkout's root. They mixed kills, pauses, wiped and full disks, an unmounted or read-only store, drains and decommissions.
  One also switched brokers between 0.3.0 and 0.4.0, and finalized. After each round, the health became `ok` and the two long-lived topics had every acknowledged record once and in order. A restore from the archive ended each run. They had no partition.
- **`records/lib/run_history.py` with an archive.** One run passed with two accepted losses, a restore of directories and two restores from the archive.
  Another completed six incidents, with restores of whole machines and a loss of three disks. My timeout ended it during the seventh, after a `declare-lost` had ended with `TIMEOUT` and "no response", which I did not examine.
  With that incident added to `incidents.json` by hand, the checker reported only the missing final reads.
- **Full disks.** Sends resumed after the store returned, and after a lower local retention. A rolling upgrade, its finalization and an accepted loss worked on full disks.
- **Scale.** A restore of 900 topics, and one of a producer with 850,000 gaps, were exact after a full resend. So was an accepted loss of 90 topics with an outdated survivor, and a restore after it.
- Released records stayed readable with one of three brokers stopped and another without its mount.

**Seen once, without a script.**

- **`cluster restore` without `--from` succeeds on a new, empty cluster.** The right command is then refused with "this cluster has or had a topic", which is untrue. The operator must form another cluster.
- **`declare-lost --accept-data-loss` exited with 3 and named the running survivor** as awaited, during a slow rebuild. The health named no broker a few seconds later, and a repetition exited with 0.
- **The first acceptance of a damaged archive says "still waits for the disks of the brokers [0]. Start them",** if further streams are damaged. Broker 0 is running, and no disk is concerned.
- **The health lags behind a full disk.** Twice, it was still `low-disk-space` just after sends had failed with `RESOURCE_EXHAUSTED`. Once, it was still `unavailable` just after they had resumed.
- A topic creation got no response within 10 s when the only surviving broker was drained. The health did not name that cause.

**From reading.**

- `ManifestAudit` omits the streams of a restore's source. If that store is lost, and the operator creates the marker that the error names, the health is probably `ok` with all restored history gone. Resends would get `DUPLICATE`, as in 05.
- An acceptance of a damaged archive is stored for good, by stream and archive ID. If the objects return before it is applied, a later damage of the same archive is given up without a command.
- A series is deleted whole, and stays live while any open stream has a tail in it. A stream that rolls only after a quarter of its retention thus keeps the shard's deleted and expired records for that long.
- No alert covers the health `low-descriptors`.

**Not run.**

Any S3 store, TLS and tokens, partitions beyond the history runs, clock steps, drills, snapshots with memory, upgrades of a rack at a time, `--offline-upgrade`, Kubernetes and Grafana.

## Fixes of the core

The scripts are in `fixcore-lib`, and start in a checkout's root. The load average was 30 to 140, so the delays are approximate. Most results come from one run.

**Finds.**

| Case | In 3c996f6e | State |
|---|---|---|
| 01: clients of 0.3.0 store a tenth of their quota | Yes | Open |
| 02: idle credit limits a consumer to one frame per poll | No | Reverted by c7c7c1e6; the case passes |
| 03: a handoff to two brokers delays the rack spread | No | Fixed by de61bd13; the case passes |

**Leads.**

| Lead | Evidence | Script |
|---|---|---|
| Large cursors are slow with `stopAtEnd`, and block their client's loop. | With 70,000 steps, 40,000 to 50,000 records took 15 to 26 s. During such reads, each with a broker's kill, another topic's send took up to 2.9 s. With 200,000 steps, three reads did not end within 45 s. Three stack samples were in `PositionMaps.mergePositions`, from `StartResolver.computeEndPositions`, which looks quadratic. | `run_large_cursor.py` |
| Twelve clients of 0.4.0 that start with a backlog store 15% to 45% of their quota from about 30 s to 90 s. | The token is charged its full rate meanwhile. Without forwarders, they store 50% to 65%. Both reach the full rate afterwards. The first windows are probably charged and then dropped for their send times. | `run_quota_share.py` |
| A throttled client's exit seems to charge its whole socket buffers at once. | The charged bytes rose by about 38 MB, which is 54 s of the quota. A restarted client may wait that long. | The same |
| One slow follower disk brings back a needless recovery on links of 5 Mbit/s. | With 400 ms per fsync, a handoff took 5.6 s, and a recovery for `LEADER_ISOLATED` followed. The control had no recovery, and no send failed. 5d34b94e's journal entry states the cost, but the disk need not be part of the quorum. | `run_slow_follower.py` |
| The manual's DuckDB query prefers the newest manifest. | From reading: an abandoned upload that completes after its replacement would hide that one. | |

**What held.**

| Commit | Run |
|---|---|
| 55388447 | core-02 stores its burst in 6 s. |
| 21ad4125 | With a quota, a stream without a quorum blocked a healthy key for at most 1.3 s, after kills and after pauses. Throttled clients had no failed send through handoffs, kills, stops and pauses. |
| 5d34b94e | lastcore-01 passes. |
| d5c6cbd8 | lastoperator-02: none of 23,377 health responses was `unavailable`. |
| 6cc1757a, de61bd13 | Two named brokers of one rack keep their range. A returning rack replaced the unnamed replica. |
| 4cfd57be | Cursors of up to 70,000 steps returned exactly their records, also with resumes, a small prefetch and kills. So did a live consumer with 200,000. |
| 55cb0bac | operator-07 passes. |
| All | `core-lib` found no violation on 6 brokers with quotas (17,475 records), on 5 with an archive (21,402), or on 9 with a partial partition (13,143). |

Only read: 540efb7b, edcb134d, f22638c3, f3db9fed and 49420ed8. Not run: large cursors in groups or over HTTP, and shedding with large records.

## Fixes of the clients

The finds are `fixclients-01` to `04`. `83a8f3f3` fixes the first two, and their cases pass. This list is model-written. The scripts in `fixclients-lib` are unlinted drafts, and run from a checkout's root.

**Seen, but without a case.**

1. **A paused broker of 0.3.0 stalls Python and TypeScript producers for 80 s** (b68728e2), although it holds no replica. A load of 12 s took 87 s in one of two runs of `paused_old_gateway.py`, and no send failed. known-issues.md now lists it.
2. **A revocation list is silently ignored if it follows a comment without a final newline** (61cd2792), as after `cat ca.pem list.pem`. All three clients then accept the revoked broker. By reading, 3c996f6e applied that list.
3. **Not every line that starts with `#` is ignored**, against security.md. Inside a certificate, it makes the file invalid for Python and TypeScript, but not for Java. Java refuses a file with a comment in Latin-1, which the others accept.
4. **A rolling restart gives each token a new share of producer IDs**, as the journal says. With a limit of 1,000, two tokens got 33 and 34 more.

**By reading only.**

5. At a broker of 0.3.0, the part of a request beyond its nominal timeout counts as a quota's delay. An outage should therefore take about twice `retry_timeout` to fail a batch, and each queued batch then takes another 30 s.
6. While its token is throttled, a Kafka batch without exact retries should never time out, even if its keys are unavailable (5554f16d).
7. For two minutes, `BatchOutcomes` acknowledges the repeat of a slow batch from memory, also after its topic was deleted and created again, or after an accepted loss.
8. The account for large HTTP requests (0dfe57cb) has no share per token, so one token's long polls with very large cursors can fill it.
9. After a raised quota (f3db9fed), a client's `SendTimeoutClock` should stay stopped until the end of the old pause.

**Runs without a violation.**

| Commits | Run | Size |
|---|---|---|
| b68728e2, c9a0e357 | `http_producer_load.py --upgrade` of an earlier tester: Python and TypeScript under faults, starting on 0.3.0 | 609,552 records, exact |
| b68728e2 | `abandoned-request-reorders-keys-during-upgrade/verify` | 5,040 records, in order |
| e38e67b3 | `markers.py`: six Python and TypeScript workers with PostgreSQL and 50,000 markers | Three resets, each exactly once |
| f22638c3 | `reserve.py`: one token fills a topic's IDs, three others continue, and all brokers restart | 1,514 records, exact |
| 0dfe57cb | The same: bodies of up to 4 MiB and a cursor of 65,536 steps, with a heap of 256 MiB | Each single valid request succeeds, and the broker stays ready. |
| 55282025 | The same: three or four concurrent creations of one name, up to the limit on topics | At least 60 rounds with one creation each |
| 61cd2792 | `ca_files.py`: 17 variants of a CA file, in three clients | Only leads 2 and 3, and explicit errors for malformed files |
| aa499cf3 | `small.py`: Python and kcat at a heap of 128 MiB | All sends are acknowledged. |
| 5554f16d, 8c7a49b1, f3db9fed | `kafka_repeats.py`: eight librdkafka producers with timeouts of 1 to 8 s, under a quota and nine faults, and then a raised quota | 96,000 records, exact |

Only read: the alert rules (69b4581d), the limits of a lost broker (55282025), `HttpWorker`'s failed poll (c9a0e357), the row groups of mixed heaps (aa499cf3), and parts of 4cfd57be and f70deb39.
Python ran only as 3.11, and Kafka only with librdkafka. I saw no commit that changes Flink.

## Fixes of restores and the archive

A model that wrote none of the product tested unchanged brokers as separate processes, for 40 minutes. The load average was above 100, so nothing here judges a delay.
A pause imitated each snapshot with memory. `fixoperator-lib/` has the exploratory scripts, which run from a checkout's root.

**Finds.**

| Find | In 3c996f6e | State |
|---|---|---|
| 01 | Yes, without a name | Its script passes since 87b02f0a. Without a name, it is a known issue. |
| 02 | Yes, without a name | Its script passes since 87b02f0a. With `--no-name`, the command is now refused, which is right, so that variant exits with 2. |
| 03 | No such option | 87b02f0a refuses the name. `--via-old-broker` now ends at that refusal, so I did not run the new path through a broker of 0.3.0. |
| 04 | Yes | 41f7e180 names the header. Removing the drill's header then restores the original (`drill.py`). |
| 05 | The loss, but not the sentence | The manual is corrected. The script still fails, because the behavior is unchanged. |
| 06 | No such option | Its script passes since aed2ffd5. |
| 07 | No | **Open.** It showed at 1ec8feab and c864a675. |

Each showed at least twice, for 03, 04, 05 and 07 counting an exploratory script, and passed with `--control`.

**What held.**

- `records/lib/run_history.py` on five brokers with an archive, once, at c864a675: two accepted losses, a kill, a restore of skewed snapshots and a restore from the archive. It had 52,408 records and no violation.
- Restores of simultaneous and skewed snapshots under handoffs, each followed by the loss of four of five disks, were exact after a resend (`adopt.py`).
- Acceptances of missing or damaged manifests lost nothing, also in a stream of 17 objects and in a restored cluster (`manifest.py`).
- An acceptance gave up only the damaged object's records, and a resend was exact (`spans.py`). It did not cover several separate spans.
- A repeated `--from` succeeded after a repair, and printed an earlier time after an acceptance (`recheck.py`).
- A lost source was reported without a read, also after a further `cluster restore` (`source.py`).
- A new broker joined a cluster of mixed releases. `operator-01`, `04`, `05` and `07` pass.

**Seen once, without a case.**

- **Some outages of the source are still `INVALID_ARGUMENT`** (`outage.py`): a connection that closes without a response, and a truncated body. `S3ObjectStore.isTransient` misses both. A reset, 502 and 503 give `TIMEOUT`.
- If every request gets 503 `SlowDown`, the command says only "shard 0 did not answer", and does not name the store.
- If the *original's* latest header is faulty beside a drill, removing it as the new error advises gives "no usable restore point", although an earlier series exists.
- One accepted span of an archived stream gives a reader two `DATA_LOST` errors. I did not compare that with 3c996f6e.

**From reading.**

- Since 87b02f0a, a used name does nothing even in new processes. A script with a fixed name thus skips a later restore of whole machines, and still prints that each consumer gets `DATA_LOST`. The output could say that the name was already applied.
- `DamageRecheck.findFirstLossPosition` compares loss epochs, which `startReconciliation` sets to one value. After a later rebuild, a repeated `--from` probably prints the original time again.
- Each shard decides alone whether `--at` has a first occurrence. About a minute after the step's last point, `FIRST` can mix both passes.
- `Topic.addLostRuns` sorts all lost runs for each stream command. Its cost with thousands of ranges was not measured.

**Commits.**

- **Ran:** f8f4549f, 87b02f0a, 564cbad7, 41f7e180, aed2ffd5, 21e2aaaa, 625960bc, 693722bb, 55cb0bac, and 54edb442 without its upload pacing and size limit.
- **Ran without aiming at their exact trigger:** 77c934fd, 2bce395e and edcb134d.
- **Only read:** a5fd0267, 7a2d4c7a, bda80601, fd04bcef and the manual's changes.
- **Not examined:** the alert of 69b4581d, 28cae41c, 9d420942 and 232adcd4.

## The last fixes of the clients, and client histories

There is no find. The provisional `lastclients-01` did not repeat, and is now lead 1. This list is model-written.
The scripts in `lastclients-lib` are unlinted drafts, and run from a checkout's root.

**Leads.**

1. **A worker that polls again after `ARCHIVE_DAMAGED` rebalances its group each time** (83a8f3f3). The journal lists that cost, and the manual does not. Four workers without a retry delay used about 45 generations per second.
   The healthy keys slow down with either client. In `damaged_live.py`, one object of one of eight ranges is missing. The table shows how many of 2,400 live records were processed. Without damage, all were.

   | Retry delay | fc0d55ca | Python client of `83a8f3f3^` |
   |---|---|---|
   | 1 s | 24, 706, 719, 760, 760 | 520, 760, 1,280 |
   | 0.1 s | 189, 523 | 520, 640 |

   The Python client of 3c996f6e processed 718 in one run. I did not explain the run with 24.
2. **A revocation list of which only the two delimiter lines are commented out makes the CA file invalid** for Java and Python, and TypeScript applies it (9c3c946a). By reading, de61bd13 ignored it, as security.md says. It fails closed.
3. **A list after a comment without a final newline is still silently ignored if its lines are indented or end in spaces.** All three clients then trust the revoked broker. OpenSSL writes neither form. A certificate after such a comment is ignored too, which gives `TLS_FAILED`.

**Recorded histories, without a violation.**

| Run | Size |
|---|---|
| `core-lib/run-history`, seed 91301 | 34,905, 15,267, 38,630 and 128,858 records in its four loads |
| The same, seed 91302 | 40,201, 15,505, 39,105 and 103,290 records |
| `chaos2.py` of `clients-lib`, seed 91303: five secured brokers with an archive | 193,931 records; 15 restarts, pauses, partitions, dropped responses, and changes of certificates and tokens |
| The same, seed 91304 | 246,474 records; 21 faults, with kills of all brokers, connection resets, a paused worker, and forced splits, merges and handoffs |
| `java_repeats.py`: five Kafka Java 4.4 producers under a quota, which is then raised | 75,000 records, 8 faults, 89 request timeouts |

The checkers of `run-history` have checks for these promises, some of them only in part. I took the IDs from the checks' names, and did not run their mutation controls again.

- B1 to B4, D1, D3, D13, O1, O2, O4, O5, U1 to U3, U5, U9 and U10
- C1 to C3, C5, C7 to C14, RL2, RL3 and RL13
- G1, G7, G10 to G12, G16, G17, S1, SK1, SK2, SK5, HF1, HF6, I6, I8, J2, J5 and J7
- B8 by one stall in a seal per seed, and A10 only as final convergence

`chaos2.py` has Python (automatic and named), TypeScript, Kafka Java, librdkafka, aiokafka, kafka-python and KafkaJS producers. It checks that no acknowledged record is missing, repeated or reordered (B1, B2, B4, O2, U1).
It also compares a Python consumer, and Python and TypeScript workers with PostgreSQL, with the topic (B3, G1, S1). All its sends were acknowledged, so it does not test failed sends.

These records do not cover delays, throughput, the scale of B6, B7 and B11, B5's "other ranges keep serving", upgrades, S3 or Flink. No cluster was large enough for forwarders.

**The commits.**

| Commit | Run | Result |
|---|---|---|
| 9c3c946a, CA files | `ca_files.py`: 27 variants in three clients | The list after a comment applies, also with CRLF or a byte order mark. Leads 2 and 3. |
| 9c3c946a, Kafka | `fixclients-04`, and `java_healthy_topic.py` | The healthy topic's longest delay is 5.5 s with librdkafka. Java's longest gap is 6.1 s, and 5.2 s without a quota. |
| 5554f16d | `java_repeats.py` | Exact |
| f3db9fed | `raise_produce.py`: seven Java, Python and TypeScript producers with 140 MB | They finish within 5 s of the raise, exact. |
| 83a8f3f3 | `fixclients-01`, and `damaged_store.py`: four workers with PostgreSQL | The case passes. After the repair, all 6,000 records are stored once and in order. |
| 69b4581d | `promtool test rules` | It passes. I only read the rules against `scrapeMetrics`, and scraped no real broker. |

The restore parts of 9c3c946a and fc0d55ca, and the tests of 232adcd4, were not in my part.

## The last fixes of restores, and the rollback

A model that wrote none of the product ran unchanged brokers of both releases on three busy cores, so nothing here judges a delay.
A pause imitated each snapshot with memory, and every archive was a directory. `lastoperator-lib/` has the scripts, which run from a checkout's root.

**Finds.**

- **01:** a broker of 0.3.0 drops `--occurrence`, and restores the other occurrence.
- **02:** a second restore does nothing through an upgraded broker too, if 0.3.0 leads all groups.

**What held.**

Each variant ran once.

- A rolling upgrade under load, its rollback, a second upgrade, the finalization and two kills of all brokers were exact (`upgrade.py`). Release 0.3.0 read, released and restored the uploads of 0.4.0. The restarts used SIGTERM without a drain.
- Two of three disks were lost twice, after a rollback and after a finalization, and no record was missing or repeated (`rebuild_rollback.py`).
- Mixed and unfinalized clusters restored an archive, and 0.3.0 then served and restored the result. Both releases refuse a finalized source on such a cluster (`restore_rollback.py`).
- A mixed cluster restored its directories through either release. `--name` was refused through both, and `--repeat` through 0.3.0. A repetition without a pause changed nothing (`mixed_restore.py`).
- Directories that were copied right after `cluster init` were restored. A caught-up cursor survived two kills of all brokers and its records' expiry (`formation.py`).
- `fixoperator-07` and `fixoperator-02` pass. With `--no-name`, the latter's second command is still refused, which is right.
- `records/lib/run_history.py` on four brokers had 26,468 records and no violation, with two directory restores, an accepted loss and a restore from the archive.

**Leads.**

- In a mixed cluster, a directory restore returned records from after the backup, in 4 of 6 topics and then in 1 of 6. The cause is probably a coordinator or disk of 0.3.0, which I did not confirm. No row of `known-issues.md` names that trigger. Resends were exact.
- With a bootstrap list of both releases, `--repeat` succeeds or gets `UNSUPPORTED_VERSION`, depending on the broker that the client selects. It tries no other.
- After a pause, the command of 0.3.0 gets the advice to pass `--name` or `--repeat`, which it lacks.
- From reading: the client's own retry starts a new `RestoreHandler.Call` with an old `wall_clock_nanos`. With a clock that is ahead, a first command can then still be refused.

**Commits.**

- **Ran:** the restore changes of 9c3c946a and fc0d55ca, and the object format and `--occurrence` of 564cbad7.
- **Ran without proof that their exact trigger occurred:** 2bce395e, 77c934fd, a5fd0267, 49420ed8 and edcb134d.
- **Only read:** 7a2d4c7a, 540efb7b, the rest of 564cbad7, and the restore tests of 232adcd4.
