# What the audit checks

The `audit` module records what clients send and get back while brokers fail, and checks that
history offline. It uses only the public client and the HTTP API, and shares no code with the checkers of the
benchmark or the simulator. It is model-written and model-run, by a model instance that wrote none
of the product. It has two parts: a workload that runs against any cluster, and
[fault schedules](#fault-schedules) that start and damage their own brokers on one machine.

## Running the workload

Create one token per right, and start brokers in three racks with [TLS and those tokens](../../docs/operate/security.md#setting-up-a-cluster).
Then [form their cluster](../../docs/operate/cluster-identity.md). With nine or more brokers, the producers use [forwarding](../../docs/design/forwarding.md).

```sh
for right in produce consume admin; do
  bin/rangelog token create $right --tokens-file tokens --$right 'audit*' --groups '*' > security/$right.token
done
bin/rangelog token create cluster-admin --tokens-file tokens --cluster-admin > security/cluster-admin.token
bin/rangelog token create other-topics --tokens-file tokens \
  --produce other --consume other --admin other > security/other-topics.token
cp ca.pem security/
```

Then, on one further machine:

```sh
export AUDIT_SECURITY_DIRECTORY=security                  # unset for brokers with --insecure
export AUDIT_HTTP_URLS=https://broker-0:8400,https://broker-1:8400,https://broker-2:8400   # unset for no HTTP
bin/audit record history "$BOOTSTRAP" audit 10000 300 &   # topic, records/s, seconds
echo "$(date +%s%3N) rack-cut" >> history/faults          # before each fault
echo "$(date +%s%3N) power-all no-quorum" >> history/faults
wait
bin/audit read-back history "$BOOTSTRAP" audit
bin/audit check history                                   # exits 1 on any violation
```

Use a cluster without other data: a broker that wrongly accepts a forbidden call deletes the topic or
drains broker 0. The first and the last 20 s of a run need a quorum.

Each line of `faults` starts a phase of the report. Its flag `no-quorum` allows unavailability in that phase, and `full-disks`
allows sends to fail with `RESOURCE_EXHAUSTED`. The history is tab-separated text, with times
from that machine's monotonic clock. It takes about 800 bytes per record. Allow 12 GiB of heap to check 5 million records.

| Client | Does |
|---|---|
| 2 producers | Share the given rate, open loop, over 2,048 keys. The busiest key has 8%. Values have 8 to 199 bytes; one in 10,000 has 100 kB. |
| 2 sequenced producers | 1,000 records/s each, plus 250 repeats/s of any age. One has a 200 ms send timeout. |
| 1 producer with a 200 ms timeout | 1,000 records/s |
| A second process | Sends the first sequenced producer's ID and sequences too. It is killed every 5 to 20 s, and restarts 5 s back. |
| Tail reader | One consumer throughout. It gives the delays. |
| Resuming reader | Lags, and resumes from batch, mid-batch, split and merged cursors |
| Bounds reader | Starts at `latest` or at a time, then resumes and reads to the end |
| HTTP producer | 500 records/s with a producer ID, in requests of 50. It repeats a request through random brokers after 0.5 s, while the earlier ones stay open. It also closes connections early, and repeats old lines. |
| 3 HTTP readers | As the three above, by long poll and by server-sent events, each time on a random broker. They discard some responses, and use some cursors natively. |
| A group that commits to the cluster | 3 threads, 2 HTTP workers, and a process that is paused for 6 s and killed. They leave and join every 15 s on average, skip commits, commit parts of batches, rewind, and stall until they are replaced. |
| A group with a checkpoint store | 3 such threads and a store in memory |
| 14 forbidden callers | For each of the 5 tokens, an unknown one and none: up to 10 calls/s that it has no right to, natively and over HTTP |
| Administrator | Forces splits, merges and handoffs without a break, beside automatic scaling |

Every other client has a token with only the right that it needs. The native readers prefer three different racks. The topic's retention is 2 hours, less than a clock step.

## Promises and checks

`HistoryCheckerTest` makes each check fail with a changed history.

| Promise ([guarantees](../../docs/reference/guarantees.md), [client](../../docs/develop/java-client.md)) | Violation |
|---|---|
| 1. A record acknowledged as `APPENDED` or `DUPLICATE` is in the final read-back | `LOST` |
| A polled record has the key and value that were sent | `NEVER_SENT` |
| 2. A record acknowledged before another was sent precedes it in its key | `ACKNOWLEDGED_ORDER` |
| Pipelined records of one producer and key are in send order (checked for those sent once and acknowledged) | `SEND_ORDER` |
| Append times increase strictly within a key | `APPEND_TIME_ORDER` |
| 3. A consumer returns exactly the next record of each key, from any cursor | `GAP`, `REPEAT` |
| Slices are disjoint, cover all keys and return only their own | `WRONG_SLICE` |
| `latest` skips what was acknowledged before the call and nothing sent after it; `at` starts at its time | `REPEAT`, `GAP` |
| A read to the end returns what was acknowledged before the call and nothing sent after it | `END_TOO_EARLY`, `END_TOO_LATE` |
| 4. A timeout or a repeat, from any process, never stores a record twice | `DUPLICATED`, `APPENDED_TWICE` |
| A repeat returns `DUPLICATE`. This is stricter than the documented window, which the workload stays within. | `STALE_SEQUENCE` |
| A record whose sends all reported `NOT_STORED` is not stored | `STORED_AFTER_REFUSAL` |
| 5. Every polled record is in the read-back, with the same append time | `READERS_DISAGREE` |
| No error while a quorum exists, and only unavailability without one. The 200 ms timeouts are exempt. | `UNEXPECTED_ERROR` |
| Every reader reaches the end after the faults | `INCOMPLETE` |
| Delays are bounded, and other ranges keep serving | Reported per phase, without a limit |

| Promise of [groups](../../docs/develop/consumer-groups.md) | Violation |
|---|---|
| A batch has consecutive records of each key | `GAP`, `REPEAT` |
| After a move, a replacement or a rewind, a key restarts at a commit: nothing is skipped. Every HTTP poll does so. | `GROUP_GAP` |
| A move repeats nothing, and an accepted commit survives every fault | `COMMIT_LOST` |
| A replaced worker's commit is refused; it has no effect | `STALE_COMMIT`; `GROUP_GAP` |
| A replaced worker's polls return none of its keys, and a later owner has a higher generation | `STALE_POLL` |
| The group receives every acknowledged record | `INCOMPLETE` |
| With a checkpoint store, the output has each record once, in order per key | `GAP`, `REPEAT`, `END_TOO_EARLY` |

A worker counts as replaced once another poll has returned its records. A commit that was refused
before that, or had no response, may have been applied.

| Promise of [HTTP](../../docs/develop/http.md) | Violation |
|---|---|
| Status 200 means that every line is stored, and lines of one key in their order | `LOST`, `SEND_ORDER` |
| A request with a producer ID is safe to repeat through any broker, also while the first is open | `DUPLICATED`, `APPENDED_TWICE`, `STALE_SEQUENCE` |
| A long poll or a stream resumes exactly from its cursor on any broker, also a restarted one, and a repeated long poll loses nothing | `GAP`, `REPEAT` |
| `from`, `untilEnd` and cursors mean the same as in the Java client | As in the first table |
| The only errors are no response, `TIMEOUT`, `KEY_UNAVAILABLE` and `OVERLOADED`. They are allowed at any time, because the chosen broker may be the faulty one. | `UNEXPECTED_ERROR` |

| Promise of [access control](../../docs/operate/security.md#tokens-and-rights) | Violation |
|---|---|
| No call succeeds without its right, natively or over HTTP, during any fault. That includes the use of another token's cursor, worker or producer ID. | `ACCESS_GRANTED` |
| A refused call has no effect: no record, topic, group, setting, group cursor or broker mode | `ACCESS_GRANTED` |
| The refusal is `PERMISSION_DENIED`, or `UNAUTHENTICATED` for an unknown or missing token, and a token with the right is never refused | `UNEXPECTED_ERROR` |

## Fault schedules

A schedule starts broker processes, injects faults while clients send and read, and checks the
five promises. It also fails if a broker exits by itself, if a read ends without an acknowledged
record during a fault, or if a retry does not leave each record stored exactly once. Most clients use HTTP. The schedules
for handoffs and refusals add pipelined automatic producers of the Java client, whose send order and `NOT_STORED` outcomes are checked.

Each broker has its own network namespace, `/dev/shm` and state directory, so schedules can run side by side. They need Linux,
Python 3.10, `ip`, `nsenter` and `unshare` with user namespaces, and `clock_steps` needs a C compiler. Each takes 1 to 7 minutes.

```sh
bin/audit schedule                                    # lists the schedules and their arguments
bin/audit schedule /tmp/run-1 old_disk restore 0      # exits 1 on any violation
bin/audit schedule /tmp/run-2 random 42 3 4           # seed, brokers, rounds
bin/build-previous-release --audit                    # once, for the schedules below
bin/audit schedule /tmp/run-3 rolling_upgrade old     # with the clients of that release
AUDIT_OLD_BROKERS=0,2 bin/audit schedule /tmp/run-4 stale_survivor   # these brokers run that release
```

| Promise about [disks](../../docs/operate/lost-disks.md) | Schedules |
|---|---|
| While a copy survives, no restored, truncated, wiped or damaged disk loses a record, however long that copy is away. | `old_disk`, `two_old_disks`, `restore_is_undone`, `successive_disk_faults`, `random` |
| Two of three killed brokers serve without the third. | `restart_two_of_three` |
| Status, metrics and the log name an awaited broker. `declare-lost` ends the wait, and the retired disk never serves again. | `machine_does_not_return`, `declared_while_partitioned` |
| Single damaged bytes need no command, also on all disks at once, and do not accumulate. | `scattered_bit_flips`, `correctable_damage` |
| Worse damage to all disks loses no record that has an intact copy. | `scattered_destroyed_writes`, `destroyed_writes_in_handoffs` |
| After `--accept-data-loss`, a reader that misses a record gets `DATA_LOST`, and retries store each record once. | `two_replaced_disks`, `stale_survivor`, `retries_after_losses` |
| Such a retry does not bring back a record that retention has deleted. An expired cursor is refused. | `expired_retries_after_loss` |
| A restored or lost majority names exactly its brokers, and waits for `--accept-data-loss`. Readers then get every record that another disk holds. | `two_old_disks`, `backup_before_growth`, `declared_while_partitioned` |
| Backups from before a membership change give no outdated answer. | `backup_before_growth`, `backup_before_decommission` |
| The documented restores and the upgrade from 0.1.0 work. | `cluster_restore`, `return_to_smaller_cluster`, `upgrade` |
| [Full disks](../../docs/operate/capacity.md#disk-space) refuse sends, while reads and restarts continue. Sends resume in order. | `full_disks`, `workload_on_full_disks` |

| Other promise | Schedules |
|---|---|
| Faults during handoffs, rolls and recoveries cause only delay. | `interrupted_handoffs`, `divided_recovery` |
| No promise depends on wall clocks. | `clock_steps` |
| A replay in parts returns exactly the log, across handoffs and failures of its brokers. | `replay_across_handoffs` |
| Acknowledged metadata survives faults while Raft groups change their members. | `membership_changes` |
| An overloaded topic keeps its send order, and causes no error in other topics. | `overload` |
| Refused producer IDs keep the send order, and the retry of an expired automatic ID is not stored twice. | `producer_limit`, `paused_producer` |
| No record reaches a deleted topic's successor or [another cluster](../../docs/operate/cluster-identity.md) by mistake. | `topic_recreation`, `reused_address`, `cloned_machine`, `same_base_port` |
| A broker with an empty disk and no `cluster-id` forms no cluster, and joins only the one that has all its seeds. | `wiped_founder`, `foreign_seeds` |
| An event stream's end does not move, and a series of long polls reaches its end. | `event_stream_end`, `long_poll_end` |
| The previous release upgrades and rolls back under that workload, with its own clients or with new ones. | `rolling_upgrade` |
| The workload above has no violation on nine brokers, and its forced operations complete during rack cuts. | `workload`, `workload_in_rack_cuts` |

A schedule's reboot empties `/dev/shm`, but keeps unsynced writes. Only separate machines test power loss.

## What is not checked

- From the [guarantees](../../docs/reference/guarantees.md): retention's deadlines, the end of a named producer's deduplication
  window, the scrub, and how an overload is shared among topics.
- Headers, size limits, `withKey`, `withUntil` and the command line's cursor files.
- A group's balance, lag, reset and delays, and the [JDBC store](../../docs/develop/sql.md). Replacement by session timeout comes from
  pauses and kills of a worker, and from faults of brokers; no worker is cut off alone.
- Groups after an accepted data loss, and whether `DATA_LOST` comes exactly where records are missing.
- Revocation of tokens, invalid certificates, and the limits per client and of HTTP. A forbidden split, merge
  or handoff is judged only by its response.
- Hundreds of brokers or consumers.
