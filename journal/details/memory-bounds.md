# What bounds a broker's memory

The limits that grow with the heap are fractions of the *base size*. It is an eighth of the heap, but no less than 512 MiB unless the heap itself is smaller.
The limits on stored state, which are those on topics, ranges, seals, producer IDs and their sequences, are fractions of the setting `stored-state-bytes`. Its default is the base size.
With `-Xmx` and without that setting, the limit on gaps in sequences follows the whole heap instead, and reserves 27% of it.

The JVM itself needs 192 MiB and a 24th of the heap, and 80 MiB more at its peak. The caches and the clients' buffers are sized for the memory that is then left, but for at least 64 MiB.
A broker refuses to start if those do not fit beside the lower figure. With the default heap, a container needs at least 700 MiB.

The JVM options are in `packaging/broker-jvm.options`.
Unless `-XX:SoftMaxHeapSize` is given, a broker sets its soft heap limit to twice its live data. That limit is at least 80% of `-Xms` and of the
[base size](../../docs/operate/capacity.md#heap), and at most 80% of `-Xmx`.

On Linux, a broker sets the priorities of its own threads, which needs no privilege. The JIT compilers and the garbage collector preempt no other thread. From Linux 6.12, it also lets the threads that carry records
preempt its other threads. A process that was started with another
scheduling policy than the default, as by `chrt`, keeps its settings.

## The budgets

The table lists what clients or the passing of time can make grow. The limits are for the default heap, which holds all of them at once.
The [HTTP API](../../docs/reference/limits.md#http) has its own list.

| What grows | Limit | At the limit |
|---|---|---|
| Incomplete requests, unread responses and forwarded bytes | 128 MiB per client, 256 MiB in total | The longest stalled connection is closed. |
| Requests of 64 KiB or more that are being read | 32 MiB in their first second. While they advance, 192 MiB in total, and a further 16 MiB for requests of at most 256 KiB and connections whose previous large request arrived within a second. A client takes no more of either than it leaves free. | The others wait in their sockets, and clients take turns. |
| A parsed request | Unknown fields are discarded, and it has at most one nested message per 8 bytes. | The connection is closed. |
| Metadata requests that wait | 256 per connection; 32 MiB, including their parsed positions | The client retries. |
| Metadata responses above 64 KiB | 8 MiB, and one description of at most 16 MiB | The client retries. |
| The queue of a control link to another broker | 8 MiB of client traffic and 8 MiB of the rest, each plus one frame | Messages are dropped, and repeated. |
| Produce requests that wait for admission | 24, 48 and 72 MiB ([overload](../../docs/design/overload.md)) | Connections are paused, and then requests are rejected. |
| Uncommitted or unsynced records, and requests for the end of a topic | 48 MiB | Connections are paused. |
| Records that wait for a handoff | 12 MiB | They are rejected, and resent. |
| Unsent deliveries | 512 KiB and one frame per connection, within the limit of the first row | The consumer waits. |
| Subscriptions | 65,536 intervals per consumer, and 16 consumers per connection | The connection is closed. |
| Rejections that a producer has not confirmed | 65,536 topics and 4,096 producers per connection | The connection is closed, or the records are rejected and resent. |
| The previous two, over all connections | 192 MiB, or up to 512 MiB while other buffers leave the heap unused, at 256 bytes per item | The largest connection of the largest client is closed. |
| Connections | [Per client](../../docs/operate/security.md), and by the limit of open files | New ones are refused. |
| Tickets of administrative calls, and the keys of applied ones | 8,192 tickets, 4,096 topic keys and 4,096 group keys per shard | The oldest is forgotten. |
| Cached lookups and topic names | 4,096 lookups of 1 KiB, and 65,536 names | They are fetched again. |
| Proposals that are not applied yet | 64 MiB per shard, of which consumer groups take 4 MiB | The coordinator steps down; group requests are retried. |
| A shard's Raft log | 1 MiB, or half the size of its snapshot | A snapshot replaces it. |
| The queue of records to another broker | 8 MiB per replication link, and 16 MiB of forwarded requests | The follower catches up later; producers wait. |
| The queues to all other brokers | 768 MiB off the heap, and at least 256 KiB each | Each queue acts as at its own limit. |
| The tail cache | 64 MiB off the heap | The oldest records are read from disk. |
| The chunk cache, which lagging consumers share | 819 MiB off the heap, or [less on a small machine](../../docs/reference/cli.md); a 64th of that on the heap | The least recently read records are read from disk again. |
| Blocks that a repair or recovery fetches | 8 reads per source, for each of the two | The stream waits. |
| Blocks and producer state sent to other brokers | 16 reads; 1 MiB unsent per broker, and 32 MiB in total | The request waits. |
| Topics, open and closed streams, and ranges | One budget ([topics](../../docs/reference/limits.md#topics-and-ranges)) | Creations and splits are refused, and hourly rolls stop. |
| Seals that reports list | 16,384 per topic, and 262,144 in total | The oldest of the longest lists are dropped. |
| Forced requests | 256 per topic | The oldest finished one is forgotten; else the client retries. |
| Deleted topics | 1,024 per shard | The oldest is forgotten. |
| Tombstones of deleted streams and topics | 8,192 of each per broker | The oldest is forgotten. |
| Consumer groups | [Per group and per shard](../../docs/develop/consumer-groups.md) | `GROUP_LIMIT_EXCEEDED` |
| Producer IDs and their sequences | [Per topic and per broker](../../docs/reference/limits.md#producer-ids) | New IDs are refused. |

### The sum of the budgets

`MemoryBudgets` defines these budgets, each at its hard limit, and a test fails if they exceed 80% of the heap or of direct memory. The rest is for garbage, threads and connections.

| Budget | Heap in MiB | Direct memory in MiB |
|---|---|---|
| Topics, streams and ranges, with the copies of a snapshot or a restart | 640 | |
| Seals and forced requests | 169 | |
| Consumer groups of 16 shards | 168 | |
| Raft logs, and metadata requests and responses | 208 | |
| Producer IDs and their sequences | 460 | |
| Records that wait for admission, a commit or a handoff; the tail cache | 180 | 64 |
| The chunk cache | 16 | 819 |
| Incomplete requests; unread responses | 384 | 256 |
| Subscriptions and rejections | 192 | |
| The queues to other brokers | | 768 |
| The HTTP API | 768 | 240 |
| Total, of 4,096 each | 3,185 | 2,147 |

On a broker with an [archive](../../docs/operate/archive.md), uploads and replays take 288 MiB from the budget of the HTTP API. A smaller heap reserves a tenth of its size for them.

### A heap that is smaller than the sum

A broker measures its live data, and lowers the limits above while its heap has no room for them. Once a third of the heap is in use, a measurement
takes a concurrent garbage collection. The measurement includes what has no budget of its own, such as the few KiB of each connection and the record that each handoff adds to its topic.

| What is limited | Limit | At the limit |
|---|---|---|
| The buffers of clients and of the HTTP API, subscriptions, and records that wait for a commit | Together, half of the heap that other live data leaves. Each gets at least 4 MiB. | Each budget acts as at its own limit. |
| New ranges | 768 bytes each must fit below 90% of the heap. | Creations and splits are refused. |
| A topic's new producer IDs, if it has at least 64 | Its present IDs must fit once more below 90% of the heap. | `TOO_MANY_PRODUCERS` |
| New topics, hourly rolls and forced handoffs | 90% of the heap | `RESOURCE_EXHAUSTED`; rolls and handoffs wait. |
| New connections of a client that has 64 | 90% of the heap | `RESOURCE_EXHAUSTED` |

In the last four rows, the heap also keeps a reserve for the gaps in producers' sequences and for consumer groups. It is 308 MiB with the defaults, and 40% of a heap of 512 MiB or less.
Coordinators also apply these limits for each broker whose heap is smaller than theirs.

## The HTTP API

The limits are per broker. These are for the default [heap](../../docs/operate/capacity.md#heap) of 4 GiB, and grow with a larger one. A nearly full heap lowers those in bytes.
Connections are also limited to a quarter of the [socket budget](../../docs/reference/limits.md#connections), and tokens to one per 18 sockets.
A client that stops sending or reading is called *stalled*. It loses its resources when an active client needs
them, and its connection after 60 s. `/healthz`, `/readyz`, `/metrics` and `/v1/health` are also served above the limits on connections and tokens.

| Resource | Limit | At the limit |
|---|---|---|
| Connections | 4,096; 3,072 from one address | The longest idle or stalled one is closed; else `OVERLOADED`. An address at its own limit gets `OVERLOADED`. |
| Tokens with a running request or a worker | 1,024 | `OVERLOADED` |
| Long polls, streams and workers | 2,048; 1,536 per token | A consumer that waits for its client is dropped, and reopens at its cursor; else `OVERLOADED`. |
| Request heads | 32 MiB; each has a request line of at most 1 MiB, and at most 100 headers of 1 MiB together | The longest idle or stalled connection is closed. A larger head gets `MALFORMED_REQUEST`. |
| Bodies in transfer | 48 MiB in each direction | The longest stalled transfer fails. Otherwise the new request gets `OVERLOADED`, and an event stream is closed. Every cursor stays valid. |
| Produce requests that wait for their outcomes | 288 MiB, of which a request needs about four times its size | While a fraction *f* is free, one token may hold *f*² for one topic. Its further requests get `OVERLOADED`, so those that wait for unavailable keys leave room for others. After a refusal for an available topic, the waiting records of unavailable keys fail. |
| Prefetched records | 240 MiB | The longest waiting consumer or worker fetches them again later, and a partial commit may get `STALE_BATCH`. If none waits, the newest long poll gets `OVERLOADED`. |
| Cursors, filters and encoded records of waiting polls, streams and workers, and JSON bodies | 120 MiB of the budget for prefetched records; 90 MiB per token | A consumer that waits for its client is dropped; else `OVERLOADED`. A poll that has records returns them at once. A worker whose cursor grows too large leaves its group. |
| Responses that are being encoded | 48 MiB | Polls wait. |

A broker that is stopped gracefully refuses new requests, ends long polls and streams, and waits up to 5 s to answer the other running requests.

## Limits per client

A client is a token name or, on a broker without tokens, an IP address. The limits are per broker.

| What | Default | Setting | Above it |
|---|---|---|---|
| Unauthenticated connections from one address | 4,096, and at most 1/16 of the [socket budget](../../docs/reference/limits.md#connections) | `max-client-handshakes` | The new one is closed. If all addresses together have twice as many, the oldest is closed. |
| A handshake | 4 KiB and 10 s | | Closed |
| Connections | 16,384 | `max-client-connections` | Refused; the client retries until its timeout |
| A request | 4 MiB; 2 MiB to produce | | The connection is closed |
| Incomplete requests and unread responses | A quarter of the [base size](../../docs/operate/capacity.md#heap), which is 128 MiB by default, or less beside a large tail cache | `max-client-buffered-bytes` | The client's longest stalled connection is closed. If all clients together hold twice as much, the client that holds the most loses a connection. |
| Metadata requests that wait for an answer | 16 MiB per token name; 32 MiB in total | | Retried by the client |
| Descriptions with ranges, and lists of seals | One at a time for all clients, at about 16 MB/s | | They wait for 1 s, and are then retried by the client |

A broker discards the Protobuf fields that it does not know. [Capacity](#the-budgets) lists every limit on memory.

A consumer that stops reading holds about 512 KiB of a broker's memory per connection, and delays nobody. If the
broker closes its connection, it resumes without a gap. Records that wait for the disk have one budget for
all clients, above which the broker stops reading from producers. [Forwarding](protocol-rules.md#rights-and-limits) describes the rights and limits of
forwarded produce connections.

### File descriptors and socket memory

A broker needs a limit of at least 512 open files (`ulimit -n`). It reserves 5/16 of that limit, plus 224 descriptors, for its data files and the JVM. The rest is its *socket budget*, which native and HTTP
connections share: 480 sockets at a limit of 1,024, and 180,000 with the systemd unit.

| Share of the budget in use | Refused from then on |
|---|---|
| 10/16 | Further connections of any client that already uses 1/16 of the budget for that kind of connection (control, produce, consume or HTTP) |
| 13/16 | All further connections of clients |
| All | Connections of other brokers too |

Up to 16 consumers of one client share a connection to a broker. When a connection is refused, a new client or consumer fails with
`RESOURCE_EXHAUSTED`, and one that was already running retries. A refused HTTP connection is closed. The broker logs a warning for native connections. From 10/16 on,
`cluster status` shows the health `low-descriptors` and names the broker. The metrics
`rangelog_sockets`, `rangelog_socket_limit` and `rangelog_refused_sockets_total` show the budget.

On Linux, the kernel holds about 128 KiB of unsent bytes for each client connection, however long the
client has stopped reading. This needs Netty's epoll transport, which a broker uses where it is available.
