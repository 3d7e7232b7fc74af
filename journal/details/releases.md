# What each release changed

The [changelog](../../CHANGELOG.md) has the features and the upgrade steps. These are the further changes.

## 0.3.0

### Speed

- A busy broker asks clients that send over 10,000 records/s to batch for up to 5 ms, and commits each such cycle with one fsync. That saves CPU time, and adds about 3 ms to their median latency.
- A busy delivery thread pauses up to 40 ms between flushes, instead of 6 ms.
- Leaders announce handoffs to their producers, and producer state is checkpointed less often.
- Repair yields to live records at both ends. `dataPlane.repairBytesPerSecond` now also limits what a broker sends.
- Loaded brokers no longer broadcast their state every second, and the backlog after a failover no longer multiplies a large topic's ranges.

### Fixed losses and wrong answers

- A restore is declared instead of guessed. It could fork the metadata, restart a group at the topic's end, or answer `DUPLICATE` for a record that it had dropped.
- After the finalization: a cursor no longer skips records after repeated restores or wrong clocks, and one of an abandoned history gets `CURSOR_DIVERGED`. A retry is no longer stored twice because a week has passed or a clock has stepped since a loss. A restarted broker no longer counts a copied tail as committed.
- `DATA_LOST` omitted the lost records that the consumer had already read.
- A database that was restored from before its checkpoint tables skipped output.
- An accepted loss also covered later damage of the last copy, and gave up intact records behind over 8 MiB of damage. A data file that was put back was ignored.
- A loss was reported before a resend was safe, or as starting too late after a second rebuild.
- A cut-off broker advised `--accept-data-loss` for healthy brokers. Health was `ok` without a rack, with slow commits, or with a saturated link. Two scripts could both get yes from `safe-to-stop`.
- The values of deleted and expired records now leave the write-ahead log within an hour of their write.

### Fixed halts and hangs

- A closed stream stayed at two copies after a disk was replaced, and transfers hung after a change of address.
- A leader with a slow link or too little CPU kept its keys. An overloaded leader let the sends of some clients time out while it served newer ones.
- An accepted loss could give two streams one ID, which halted brokers with intact disks. This fix applies after the finalization.
- Container restarts counted as losses or restores.
- A worker in a restart loop starved keys, and the sessions of a client with many workers expired together.
- Idle tokens locked others out of HTTP, probes got 503 at the connection limit, and a graceful stop cut off running requests.
- A file with a byte order mark was refused, and `--data-dir a,b` was taken as one path.

## 0.2.0

### Fixed losses and wrong answers

- A broker at a stopped broker's address no longer acknowledges for both, which could lose acknowledged records.
- An admin or group call no longer takes effect after it has returned, and a topic's name always means the present topic.
- A consumer from `earliest` gets `CURSOR_EXPIRED` instead of skipping expired records. Size retention counts only records, and deletes the oldest first.
- Append times come from the median of the running brokers' clocks. A start by time, a time window or a group's start waits or fails where the clocks cannot answer it.
- Output into SQL is exactly once across resets, restored tables, restored clusters and paused workers. A restore that the store cannot resume from is an error.
- Resent records are stored after a restore. Gapless sequences are remembered from any thread, producer object or gateway. Waiting sends stay valid in an outage, within the span budget, and a refused retry does not fail the new records beside it.
- Keys whose producer state is lost refuse a possible retry of a deleted record until a broker with that state returns. After an accepted loss, the retry of a lost record is not taken for a duplicate.
- A cursor, group or SQL checkpoint from after a backup yields every new record after a restore, also on new machines with earlier clocks. A restore of gracefully stopped brokers drops the sends that only one disk held.
- After a restore on the same machines, a worker that would create a group at `latest` or at a time is refused instead of skipping records. A late commit or a `merge` does not move a cursor back after an accepted loss.
- A rolled-back or damaged majority waits for `--accept-data-loss`, also across reboots and on new machines, and so do copies that lack a commit which their leader has reported. A restored shard reuses no stream ID, and a disk that the restore has left out exits.
- After the accepted loss of a shard, its topics are rebuilt from the surviving copies of the streams that this release has written. The list of brokers continues from its newest copy.
- `cluster status` names the members of a shard that are all lost, and never a running broker for a late reply. Each of its `commandsIfLost` succeeds.
- An acceptance covers no later damage, and gives up only the damaged blocks of a stream. `DATA_LOST` follows the older records of all keys, and its span starts at the last known commit.
- `flush()` reports every failed send, also after `close()` or a refused `flush()`, `close()` waits, and two producer objects with one ID keep their order.
- `createTables()` throws a transient error instead of creating a second store. Automatic producer IDs do not expire within seconds after an outage.
- `consume` saves no cursor after a failed sync, ends a partial line before it appends, and keeps its end after `DATA_LOST`. A closed consumer never reports `isAtEnd`.
- Health and `safe-to-stop` count only copies that exist, and also count producer state and racks. A rebooted broker counts only once it votes. Lag, expiry, rates and stuck workers are reported rightly, also to a token with only `admin`.
- A cursor after a topic's last record does not expire with it after merges, moves and failovers. With three racks, no rack holds the majority of a shard.

### Fixed halts and hangs

- Unknown Protobuf fields, HTTP request heads, many clients or tokens, catch-ups, continual splits, gaps in sequences and translated system messages no longer halt a broker. All memory budgets together fit the default heap of a machine with 6.7 GiB, and a smaller heap slows or refuses clients.
- A broker gives up its keys or readers if it has an expired certificate, a bad MTU, a slow inbound link, an old tokens file or a hung read. A blocked log no longer stops it.
- Clients work behind slow, distant or saturated links and with slow commits, find the only usable forwarder in seconds, outlive their bootstrap broker, and find a moved leader without metadata. Slow uploads do not evict each other.
- Consumers leave a lagging follower, `consume --group` waits through an outage of its shard, and starved CPUs cause fewer elections.
- `produce` keeps the lines of unavailable keys in temporary files, and continues with the other keys. Its lines do not time out behind each other on a slow link, and it accepts the `headersError` of `consume`.
- Tokens that upload to an unavailable topic leave room for other HTTP producers. HTTP accepts cursors of up to 1 MiB, and an `EventSource` reconnects after the connection limit. A worker keeps its keys while it waits for a commit, and a slow consumer gets all of its keys in turn.
- Brokers may exchange their addresses, or all change them. A copy of a running broker's directory is refused. A seed that is down may be an alias.
- Unreadable sectors are repaired from the other replicas, metadata files are scrubbed, and a follower catches up under overload.

### Costs

- Each admin change, join and lookup by name takes one more confirmation from its coordinator. A start by time takes one commit per stream, and SQL commits need the worker's lease.
- Two restored disks of three wait for an acceptance, even if the third is complete.
- After the loss of producer state, a topic with a size limit or a retention below 7 days refuses named producers on those keys for up to 7 days, unless they take a [new ID](../../docs/operate/lost-disks.md).
- The same refusal follows the accepted loss of a shard, if the only copy of an open stream is on a restarted broker and its records may have expired.
- Each restore, move of all brokers to new machines or accepted loss of a shard adds 13 bytes to later cursors, up to 115. A group's start or reset by time needs all keys.
- After a restart, health reports a broker's shards as under-replicated until it has answered their leaders.
- A shard without a leader keeps its placement, so its election can wait for a stopped broker of that placement.
- A worker looks up its topic once more after an accepted loss, and does not renew its session until then.
- A leader limits its uncommitted bytes to one second of commits, so a stream that loses its quorum can delay its broker's other streams by about 1 s.
- Failover takes 3 to 6 s longer while all brokers are short of CPU time. Creating more than 4,096 ranges waits for the other shards.
- A read from or until the present waits for as long as the client's clock is ahead. `expiresInSeconds` is 0 on a topic with a size limit.
- At the metadata budget, a topic with 168 closed streams stops rolling hourly, so its records are deleted later.
- Each broker opens a connection every 2.5 s to check its peers, and TLS sessions are resumed for only 1 s.

## Commit ab1abc30, the second build of 0.1.0

### Fixed losses and wrong answers

- An HTTP event stream with `untilEnd` keeps its end while its client stalls.
- A restored or damaged disk could outvote the only good copy of a record or topic, once that had been unreachable for 20 to 30 s. Keys
  now [wait for it](../../docs/operate/lost-disks.md), until it returns or an operator runs the new `broker declare-lost`.
- With `--accept-data-loss`, that command brings back keys and metadata whose majority is gone. Consumers get `DATA_LOST`, and retries of
  lost records are stored.
- Brokers behind a partition acknowledged records of a deleted topic whose name had been reused. `topic delete` now frees the name only
  once none of the topic's streams can commit.
- A wiped broker could form a second cluster, and clients and brokers could mistake one cluster for another. Every connection now checks
  the [cluster's ID](../../docs/operate/cluster-identity.md). A running client does not follow a cluster that was formed anew.
- Flipped bits in the write-ahead log and in metadata files are corrected at start-up, and intact writes behind a destroyed one are
  kept. Files written by 0.1.0 gain this protection as they are rewritten.
- A record that was refused with `TOO_MANY_PRODUCERS` or `STALE_SEQUENCE` could be stored after a later record of its key, if the
  connection broke before the refusal arrived.
- A broker no longer changes a `cp -al` copy of its data directory, and no longer misses a write-back error of a data file.
- A group can no longer be reset to a time in the future. An event stream from `latest` no longer skips records during its first reconnection.

### Speed and availability

- In clusters of 9 or more brokers, producers send through [forwarders](../../docs/design/forwarding.md). One flush policy follows the measured queueing,
  and a client's consumers share its connections. [Ninety brokers](../runs/ninety-brokers.md) has the figures.
- Rolling a stream or replacing a follower no longer rejects sends, and holds them for only one commit. A change of leader no longer waits
  for the metadata shard. A stream rolls at 1 GiB however young it is.
- [Placement](../../docs/design/placement.md) follows utilization, so a slow broker leads less. Handoffs and repair slow down on busy brokers. Both
  followers share the ranges of a busy leader that fails or stops.
- A producer leaves a connection that delivers none of its requests within about 1 s, and tries each other broker as a forwarder.
- A topic that [offers more](../../docs/design/overload.md) than the brokers can take no longer delays other topics for seconds.
- Large data directories open faster, and a replay across many handoffs no longer pays a round trip for each.
- A broker that restarts without a reboot serves at once, also while another broker is down.
- [Full disks](../../docs/operate/capacity.md) pause repair and then refuse sends with `RESOURCE_EXHAUSTED`. Reads, retention, commands and restarts continue.
- A copy of a closed stream takes about 240 bytes of heap instead of 4 KiB. `topic create` is refused before the heap runs out.
- Short-lived producers no longer use up the producer ID limit, and a topic at that limit does not block smaller topics.
  A client's first record with an automatic producer ID takes one more round trip per topic.
- Connections can no longer take the [file descriptors](../../docs/reference/limits.md#connections) that storage needs, and a stalled
  consumer holds about 128 KiB of kernel memory instead of several MiB.
- A consumer group sizes each batch to the application's speed, so a backlog no longer exceeds the processing timeout.

### Operation and clients

- [`--retention-bytes`](../../docs/operate/topics.md) limits a topic's size. `topic describe` and `topic list --sizes` show it.
- Metrics have latency histograms per stage. The HTTP API has `/v1/health`, `/v1/groups`, and `/v1/groups/metrics` for Prometheus.
  `group describe` shows each worker's `cursorAgeSeconds`.
- `cluster status`, the console, the log and `rangelog_delay_seconds{cause}` say whether pauses, the CPU, the disk or the network delay a
  broker. For this, each broker opens and resets two TCP connections per second to other brokers.
- `topic hot-keys`, `GET /v1/topics/{topic}/hot-keys` and the console name a topic's most frequent keys.
- `group list`, the console and `rangelog_group_stuck_worker` name a stuck worker. A worker's default name is now `PID@HOST`.
- The console shows health, the lag of all topics and the load of each broker, and fades figures that are stale.
- Concurrent forced splits and merges no longer wait for each other. `broker drain` no longer fences a healthy leader.
- Clients and brokers try all addresses of a host name. An unresolved `listen` host exits with 1, so systemd retries.
- Event streams ask nginx not to buffer, and report transient errors as `failure` events.
- The client jar contains relocated copies of Netty and Protobuf, comes with sources and Javadoc, and leaves Netty's leak detection alone.
- `closeAsync()` stops the client's threads. `join()` or `get()` in a callback throws instead of deadlocking.
- The JDBC store terminates only stalled sessions that block it, and `createTables()` needs no privilege if the tables exist.
- `cluster up` without `--base-port`, `demo` and `bench run` select ports from 10,000 to 15,999, which outgoing connections do not take.
- `bin/test` installs the test tools that are missing.

## 0.1.0, commit 02c387f

### Upgrading from a development build

- Stop all brokers first, because the peer protocol differs. Data directories and cursors open unchanged.
- A broker that listens beyond loopback needs [TLS and tokens](../../docs/operate/security.md), or `insecure = true`.
- A broker also serves HTTP, on its listen port plus 1000. `--http-listen` moves or disables it.
- Create a `ClientConfig` with its builder.
