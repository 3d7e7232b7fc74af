# Thresholds and special cases of the protocols

[Architecture](../../docs/design/architecture.md) and its neighboring pages have the overview. This page names the classes, the exact thresholds and the rare branches.

## The commit cycle

Most of a broker's CPU time is spent per commit, not per record. A broker whose data loop takes over a sixth of its cores, or two thirds of one, therefore asks its direct clients to *linger* for
1.25, 2.5 or 5 ms (`CommitCycle`). They then transmit at multiples of that interval in Unix time. All leaders cut their blocks a quarter of an interval later, and each broker
makes its own and its followed blocks durable with one fsync. Clocks that differ cost further fsyncs, and at most one interval of latency.

A client lingers only above 10,000 records/s, and only while its send rate stays what it was without lingering (`LingerPolicy`). The records of other clients do not wait for the cycle,
unless the broker's delivery loops are saturated too.

## Consumers that lag

A subscription that lacks more than the newest records is served from the *chunk cache*. A chunk is about 256 KiB of one stream, which is read,
verified and encoded once for all subscribers. It comes from the tail cache or else from the stream's file. A subscriber that takes a whole chunk is
sent the cached buffer itself, and the chunk's index finds the records of a key slice.

Lagging subscriptions take turns in tasks of 1 ms between the flushes for live ones, and only while their socket is nearly empty. A backlog therefore
delays neither live consumers nor heartbeats. A loop reads the disk when it has nothing older to send, and first for the reader that is furthest behind, so readers that are too far apart for the cache
join each other. A saturated broker redirects its least lagging consumers while at least half of the other brokers are not saturated.

A consumer that is several handoffs behind is served from all of its recent streams that the broker
holds, without a redirect per handoff.

## Seals

A coordinator commits *operations* in its shard's Raft log. It sends each leader the full list of
its stream's pending operations, with a version, until the leader reports them complete
(`stream.proto`). Both sides repeat their state and never an event, so any message may be lost, and
a new coordinator needs nothing but the Raft log. A range has at most one pending operation, which
keeps a plan's marker behind the open markers of its parents.

**Split and merge** do not pause anything. The leader appends a marker at position E and reports E
once it is committed. The coordinator seals the parents and opens the successors at E, on the same
stream. Clients are not told. Buddies on different streams are merged by a handoff first.

**Handoff** moves an interval to another stream:

| Step | Where | What happens |
|---|---|---|
| Prepare | Target | Its replicas copy producer state from the source's replicas, through the source's start position, and keep catching up. |
| Promise | Source | The leader chooses an end position E in the near future, and reports it. It keeps taking records, all below E. |
| Seal | Coordinator | Seals at E, and opens the successor on the target. If the target has failed, it waits for the end marker, and reopens the interval on the source. |
| End | Source | When its clock reaches E, the leader queues new records and appends an end marker at E. Once that is committed, it tells the target and the topic's producers. |
| Open | Target | The leader fetches the producer rows that the source's blocks have touched since, and appends an open marker above E, then records. The step completes when a majority has those rows durably. Until then, retention keeps the source's blocks. |

`HandoffStep` derives these steps from the pending operations. E lies 500 ms ahead, or 100 ms if the leader changes, so the Raft commit happens while records still flow. A handoff that keeps the
leader is a *switch*. It replaces a follower, or *rolls* a stream to a new file. Producers get no rejection and nothing is fetched:
records wait only for the one commit of the end marker. A change of leader adds two round trips. Source and target are recovered
independently. If the source fails before its marker, the seal stands, and the target starts once the source's recovery has decided which records count.

Policies only propose handoffs, each with a priority. One `HandoffScheduler` per shard starts them, and repairs, within the
headroom that the receiving brokers report. Recoveries, drains and forced handoffs do not wait for it. A broker that is slower than its peers
lowers its own *leader weight*, and every coordinator then gives it [less load](../../docs/design/placement.md).

**Recovery** replaces a stream whose leader is suspected, or of which a replica has restarted or is
fenced. A leader that is only slow is suspected on a follower's evidence, or after 1.5 s of silence. The coordinator fences the replicas, and
`RecoveryRule` selects a log that holds every committed block. Two verified copies prove that, and so does the
leader's own process. Otherwise it waits for every disk that is not declared lost, and takes the longest. Such an end
needs a second reply from each replica (`FenceRound`), because a block can move between replicas while they reply. The selected log is copied
until a majority holds it. One command then closes the stream, seals each of its segments at the
greater of its start and the recovered end, and opens successors, which a fenced survivor leads. The ranges of a busy stream are
divided between both survivors. No lease is involved, so a false suspicion costs only a seal. All replicas hold prefixes of one block
sequence, so nothing is ever truncated; blocks above the closed end are ignored.

## Send order

An *attempt* is the part of a produce connection between two rejections. When a broker cannot take
a record, or a stream with the connection's uncommitted records stops, it sends a rejection that
names hash intervals. It then drops records of those intervals until a request shows that the client
has processed the rejection, and the client resends their outstanding records in order. Each attempt
is thus processed as a prefix on one stream, and exact deduplication makes any interleaving of such
prefixes preserve the order. The records of one key are outstanding on one connection at a time.

A leader may also *refuse* a single record, for example for lack of disk space. A client that misses this answer would resend the
record. The leader therefore stores no later record of that producer and interval until a request shows that the client has processed the refusal.

A client shrinks its window and sends fewer, larger requests to a broker whose acknowledgements are late, so
the backlog of an overload stays in the clients. A produce connection is a TCP connection, or a *channel* through a forwarder. Any failure or gap closes a channel, so both deliver a prefix of what was sent. A producer that cannot reach a leader uses a channel through another rack.

## Deduplication

Each broker has one producer table per topic. It holds, per producer, the exact set of sequences
known to be stored, as spans. Every entry is a global fact, so tables merge by union. Replicas feed
the table only from blocks that are committed or at or below a closed end. *Coverage* records, per
hash interval, the position spans whose records the table includes. A broker that lacks coverage
pulls the entries that changed since its last pull, in one scan, from the previous segment's replicas
or from its own stream's.

A broker sees only the sequences of its own keys, so its rows have gaps. Clients close most of them by reporting the spans that they saw acknowledged
since they last met a leader process that a restore may have started (`LeaderProcesses`). Reports are only an optimization. Before a broker drops a span or an idle row of a
named producer, it looks the row up on the topic's leaders, and it waits until their intervals tile the key space (`RowReconciler`). Shortly before it would
refuse records, it also trims the rows in which a sample has confirmed real gaps (`GapSampler`). `SpanBudget` bounds the
spans of all topics, also during imports and at start-up.

A record of an automatic producer gets its sequence at its first transmission, so waiting records leave no gaps. It also carries a *send time*, which is the same in every transmission that a broker may have accepted. It comes from a logical clock per topic, which
clients learn from the leaders, and never from a wall clock. Removing such a producer raises the table's *floor* above its send times, and a leader
refuses records below the floor. A restarted broker's clock omits its downtime and may then jump forward, so removals follow a jump only after their timeout (`ExpiryClock`). After an accepted data loss, the lost keys use other rows (`ProducerIdRemapping`), which are rebuilt from their
surviving blocks. Meanwhile, a sequence that none of the old rows lists is stored at once (`ReplayWaits`). Two *watermarks* in each old row bound the sequences that retention may have deleted, and a retry of one of those is refused.
If no copy of the old rows survives, the table records the deleted history that it lacks, and `LostStateRule` refuses every record that may repeat it, until an operator acknowledges the loss.

## Control plane

A cluster is formed only on an operator's request, and every connection is [bound to its ID](../../docs/operate/cluster-identity.md).

Metadata lives in a fixed number of Raft groups, the *shards*. A topic lives on one shard, whose
Raft leader is its *coordinator*. A root group holds the broker registry and the shard map. SWIM
spreads liveness, load and shard leaders; all of that is a hint, and only fences and metadata
decide. An event loop whose own timers are repeatedly late extends its failure timeouts (`StarvationEstimator`). Healthy streams serve connected clients without metadata. Clients ask any broker for routes, and it asks the coordinator. A broker
combines repetitions of one lookup, so that clients which wait for a recovery do not delay it.

A group has five members where the brokers and racks allow it, else three. A member that stays down
is replaced, or dropped if nobody can replace it and that lowers the majority. A replica is
a (broker, disk) pair. A member also names its [disk generation](../../docs/operate/lost-disks.md#verified-copies), so after a reboot or a restore
it is a new member, which catches up before it votes. If too few of the old members are left, a candidate needs the vote of every
disk that is not declared lost. A change of members needs a majority of both the old and the new voters. The registry
also holds each broker's mode, which drain and decommission set. A coordinator that a partial
partition cuts off from a replica reaches it through a third broker.

A client repeats a request through other brokers, so a copy can arrive after its call has returned. A change therefore needs a single-use
*ticket* (`IdempotencyTickets`), which the Raft leader issues for the call's idempotency key after it has confirmed its leadership. A late copy only
receives a ticket that nobody uses. A lookup by name also waits for that confirmation, because its topic ID is final for the caller.

A deleted topic's name stays in use until each of its open streams is fenced. A shard that continues from a stale
log, after an accepted data loss, first has every broker fence all of its streams. It then [rebuilds](loss-rules.md#rebuilt-topics) its topics from the
surviving copies (`RebuildPlanner`). For that, each copy stores its topic's name, settings and last 16 recoveries, the end of its predecessor, and its
closure or its open and end markers. Whatever no surviving run covers becomes a lost run. If all copies of a stream are backups, their stop records can prove that its last blocks were never committed.

A majority that is lost, damaged or rolled back waits for an accepted loss. A restore is such a loss too: `cluster restore` accepts the rollback of every
disk, and makes each group that has detected none declare it (`RestoreHandler`). Every broker stores the latest term of every group, and each data
directory stores [its losses](../../docs/reference/disk-format.md#disk-generation). A disk that changes its machine counts as rolled back, and
each starting broker asks the root group whether its disk belongs to an abandoned history (`HistoryCheck`). Each election without a verified majority starts an *epoch*, and the shard then skips
a random count of stream IDs. An ID from an abandoned history thus never names a stream of the present one.

Lost positions can be assigned again if the clocks are behind. Each loss of an open stream therefore gives its topic a new random ID (`TopicHistory`), and records
a *cut*: a position inside the lost run of the affected keys. A cursor of an earlier ID falls to each later cut, and one of an unknown ID is refused.
A group refuses a commit with another ID than its own, until the worker repeats it with the cuts from the topic's coordinator.
Before feature version 0.3, the forks of the shard's `Timeline` do this for restores only.

A consumer group lives on the shard that its topic and name hash to, in the same Raft log as that
shard's topics. It is a stored cursor plus an assignment of key slices to workers.

## Slow brokers

One thread of each broker, its *data loop*, appends and replicates all records. The broker measures that thread's *utilization*
over the last 500 ms. Utilization is 50% when a task, such as a produce request, waits 1.5 ms for the thread on average. It is 80%, which counts as *saturated*, when a task waits for 6 ms or the thread is busy for 99% of the time.

From its utilization, the broker derives its *leader weight*: the share of a topic's load that it leads,
relative to a broker that is not slow. The *target utilization* is the median utilization of the brokers that receive records, and at least 40%.

| Condition | Effect |
|---|---|
| Its tasks keep waiting over three times as long as they would at the target utilization, and its share of the load does not explain that. The broker acts after 3 s at 12 times the wait, and after 27 s at 4 times. | Its weight falls by up to half, to at least 25%. |
| Its tasks wait over 8 times as long, although it leads at most 30% more than the mean. | Its weight falls to 0. It gives up all leaderships, and also stops following if its rack has other brokers. |
| It has spare capacity again. | Its weight rises by up to 25 points every 10 s. The first step waits for about 20 s, or 2 minutes from a weight of 0. Each relapse doubles that wait, up to 15 times its initial length. |

Load moves to a leader that is saturated itself only from one with 1.25 times its key space, so an overload of the whole cluster causes no rebalancing. A broker logs each
change of its weight. A broker whose disk takes over 40 ms per write, and four times as long as the median, also gives up its streams.

## Saturated brokers

If records wait for a broker's CPU or network link, and its throughput falls by 20%, its weight falls to 0, and its keys move within 3 s. Without that fall, it waits up to 5 s longer. The broker confirms that its own link
is the limit by exchanging data with its neighbors, so a slow client moves no keys. Three rules prevent moves that cannot help:

- Nothing moves while over a third of the busy brokers are saturated.
- A broker that leads over 30% more than its peers, and than it did before, first gives autoscaling 10 s.
- If no peer had shown that it can lead as much, and the next leader is saturated too, it keeps the keys, and the first broker regains its weight after 8 s.

## Impaired brokers

A broker is *impaired* if it is alive, but cannot serve all clients. Every 5 s, each broker opens a new connection to its two neighbors by ID and sends a large frame.
If a neighbor fails, it also checks the next one. A transfer that is only slow does not count if load explains it in one of two ways:

- The neighbor receives at least 4 Mbit/s of other data.
- The checking broker moves at least 4 Mbit/s, and has no fast transfer, of 16 Mbit/s, to another neighbor.

| A broker is impaired while | Typical cause |
|---|---|
| Two brokers cannot connect to it and send 1 MiB in about 2 s, twice in a row. One of them must reach most brokers, unless none does. | An expired certificate, a firewall rule, a wrong MTU or a slow inbound link |
| More than half of the live brokers have had the same other tokens for 5 s | A tokens file that was not updated |
| A consumer's read from its disk has not returned for 10 s | A failing disk |

`cluster status` names the broker and the cause. The broker gives up its leaderships, and stops following where another broker can take over.
Its keys thus serve again within about 20 s. No streams move while half of the live brokers are impaired. The connection checks need three live brokers.
Clients take no part in them, so a fault that only clients see goes unnoticed.

## The pace of handoffs and repair

Recoveries from a leader's failure, drains and `topic handoff` start at once. All other work starts in this order:

1. Replacing a failed or slow replica, and restoring the spread over racks. A failed follower first gets 5 s to return.
2. Changing the leaders' shares. A broker that was idle takes its share in five doubling steps.
3. [Rolling](../../docs/operate/topics.md#retention) streams.
4. Balancing followers.
5. Moving two quiet, adjacent ranges to one stream, so that they can merge.
6. *Repair*, which copies the closed streams of a broker that has been down for 60 s.

The pace depends on the receiving broker's *headroom*, a factor that falls from 1 when it is idle to 1/8 at a utilization of 70%.

| Limit | Value | Setting |
|---|---|---|
| Handoffs that a broker receives from one shard | 8 per second, times its headroom | `coordinator.maintenance.maxReplacementsPerInterval` |
| Handoffs in progress in one shard | An eighth of its streams, and at least 12; down to a quarter of that when the median utilization reaches 40% | |
| Closed streams being copied in one shard | 8; to one broker, 8 times its headroom, and only one while it receives handoffs | `coordinator.maintenance.maxConcurrentRepairs` |
| Bytes that a broker receives for repair, and bytes that it sends | 50 MiB/s each, times its headroom | `dataPlane.repairBytesPerSecond` |

On a broker that carries records, repair starts at a 16th of that rate and reaches all of it in 5 s. It slows down again whenever the records wait
30% longer for the data loop and the disk than without it.

## Which path a client takes

A client forwards to a leader when all of these hold, and otherwise connects directly.

- The cluster has at least 9 brokers, and the leader's rack has at least 3.
- The client sends to at least 4 leaders, and to more leaders than there are groups.
- The client sends that leader less than 1 MiB/s. A client that has gone direct returns below 256 KiB/s.

It reviews each path once per second. It first probes the new path, then waits up to 250 ms for the
outstanding acknowledgements, and then reconnects and resends whatever is still unanswered. Clients
must therefore be able to reach every broker, as in a small cluster.

A client also compares its forwarder with its standby, and draws a new standby every 30 s. A forwarder's
*cost* is its round trip plus its flush intervals. The client moves when that cost exceeds the standby's by
20% and 2 ms, and the larger the gain, the sooner. Slow and crowded brokers thus lose forwarding work to
the others.

With very many clients, even one link per group carries few records per packet. Each forwarder
therefore reports how many clients send to it as a leader. When that exceeds twice the product of the rack
size and the group size, which is about 570 on 90 brokers, a client treats each whole rack as one group. A setting makes all brokers [one group](../one-link.md).

## Pacing

To save packets, a broker collects frames for a *flush interval* before it writes them, as `linger.ms` does in Kafka's producer.
It flushes all its client links together, and likewise its links to brokers. The interval grows
with the square root of the queueing delay that the broker measures on its links to other brokers, and of
the links written per flush. Each forwarder tells its clients which interval to use. An idle
link sends at once. [Ninety brokers](../runs/ninety-brokers.md#where-the-time-goes) has the latency that the extra hop and its pacing add.

## Failures

A failed link closes its channels, and only the client opens new ones. [Guarantees](../../docs/reference/guarantees.md#delay-during-faults) has the measured delays.

| Failure | The client |
|---|---|
| The forwarder is killed | Moves to the standby at once |
| The forwarder is paused, 300 ms slow, or cut from the client | Moves once the standby has answered a probe that the forwarder has not |
| A second forwarder is killed, silent for about 175 ms, or slower than 25 ms plus four times the median peer for 0.5 s | Reopens its channels on its forwarder's request, which then bypasses that broker |
| Its records queue for 2 s, and spend most of their delay on the path | Takes [another path](../producer-paths.md) whose probe is twice as fast |
| The forwarder is cut from a leader, or a channel is silent | Connects to that leader directly, after about 1 s |
| The client is cut from a rack, or from a leader that it uses directly, even in one direction | Connects through a broker of another rack, after about 1 s |

A general overload moves no client: the standby must be four times as fast as the forwarder, and a
channel's timeout grows with the delay of its acknowledgements.

A slow network is no failure. While a batch arrives, its receiver reports the progress every 75 ms, and the
client neither times out nor changes its path. After two connections to a leader have failed without an
acknowledgement, the client prefers the direct path, with a timeout that doubles at each further failure.

Keys that the failed broker leads also wait for their stream's recovery. The last row applies to
clusters of any size; without groups, the client uses any other broker that it knows. If the leader is still unreachable after about 3 s, the client
probes 16 brokers at a time for one that reaches it.

## Rights and limits

The forwarder checks the client's token when the link opens, and passes it to the leader with each
channel. The leader admits the channel exactly as it would a direct connection, and closes it when the
token's rights change. With TLS, both hops are encrypted, and a link between brokers needs a broker
certificate.

A link counts as one connection toward the client's [limits](../../docs/reference/limits.md#connections) on the
forwarder, and carries at most two channels per registered broker. Requests that wait in the forwarder
for a slow leader count toward the client's buffered bytes there. A channel uses no socket on the
leader, and does not count as a connection there.

A link never stops reading, because that would delay all its channels. Each channel instead may have 256 KiB
in flight. This is its *credit*, which the leader returns as soon as it has routed or rejected the records. A leader over its
memory limit withholds the credit, so the backlog stays in the clients.

## Admission

All topics of a broker share its data loop, its replication connections and its write-ahead log, and heartbeats and
metadata use them too. A leader therefore *admits* only as many records as keep those queues short. The others wait in
its admission queue, where each waiting topic gets an equal share. A topic that needs less than its share waits for at
most a round or two. Within a topic, the requests whose records have waited longest in their clients go first. A client without a backlog
waits for about an eighth of the others' delay.

| Limit | Rule |
|---|---|
| CPU | One pass of the data loop admits 256 KiB, and 1 KiB more for each new request. |
| Disk | The log's unwritten bytes may take about 25 ms at its measured bandwidth, and longer on a disk with a high latency. A leader whose followers commit promptly is not limited by its own disk. |
| Network | A broker's uncommitted bytes may not exceed those that it committed in the last second, or 2 MiB if that is more. |
| Catching up | When a follower has been writing missed records to a saturated disk for 3 s, each of its leaders admits only a sixth of its own disk's bandwidth, until that ends. A follower whose disk is slower than that limits nobody. |
| Memory | Above 24 MiB in the queue, the broker stops reading the connections that add to its largest topics. Above 48 MiB it rejects their requests, and above 72 MiB those of all topics. The clients resend them. |

Within one client, each topic has an equal share of the window of unacknowledged bytes. The window shrinks while acknowledgements are
late, at the latest from 750 ms. A delay that lasts for 5 s although the window is at most 48 KiB comes from a slow disk or a long round trip. The client
then accepts twice that delay, up to 7 s, and the window grows again.
