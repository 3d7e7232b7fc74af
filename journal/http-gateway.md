# HTTP gateway

## Problem

Services in any language need to produce and consume, with the same promises as the Java client. The
server runs inside the broker, whose JVM exits when its heap is full, so an HTTP caller must not be
able to fill it. The gateway uses only the public client, so retries, deduplication and rights exist
once.

## Shape

One Netty loop parses requests, and each handler runs on a virtual thread and calls the blocking
client. Handlers written as callbacks were not built. Each bearer token has its own client, opened by
its first request.

| Decision | Reason |
|---|---|
| A body is read and parsed whole before anything is sent. | `produce` sends the lines after a malformed one. Over HTTP, a caller sees status 400, corrects the line and repeats the request, and without a producer ID that would store the other lines twice. |
| One automatic producer per token and topic | An ID takes memory on every broker for 7 days, so one per request would reach the limit of IDs. A cached producer outlives its topic, so a request that fails with `TOPIC_NOT_FOUND` is sent once more through a new one. |
| An event is a batch. | A cursor per record would be computed and sent for each. A client drops an incomplete event with its ID, so resumption is exact either way. |
| Only a new consumer reports `atEnd`. | A reused one has the end of an earlier request, perhaps of another caller at the same cursor. |
| A group poll starts at the last commit. | A commit covers all earlier batches. After a lost response, the next commit would skip records that nobody saw. |
| `cluster up` takes free ports. | Any fixed offset from `--base-port` is another cluster's base port sooner or later. |

## Slow and absent callers

A limit that refuses newcomers lets stalled callers lock out the rest. Each budget therefore evicts
the holder that has waited longest for its peer. A cursor makes that free of loss. An event stream
returns its consumer to the pool during every write, so a stalled stream and an abandoned long poll
are the same case.

The first version bounded consumers by count, at 1 MiB of prefetch each. That was wrong: each broker
may exceed the limit by one frame. It took four attempts to show it, with records of 1 MB:

| Load on one broker | Brokers, heap | Count only | Count and bytes |
|---|---|---|---|
| 300 streams that are never read | 3, 512 MiB | Served others | Not run |
| The same | 9, 256 MiB | Served others | Served others |
| 60 abandoned long polls | 9, 256 MiB | Served others | Served others |
| The same | 16, 256 MiB | `OutOfMemoryError` | Served others, in 0.08 s |

The client now reports each consumer's prefetched bytes, and the gateway drops the oldest waiting
consumers above an eighth of the heap. It checks every 20 ms while it has any, because they fill
without a request. The bound is soft by what arrives in that time, and by what running polls hold.

24 connections that sent 8 MiB bodies of empty records, or of empty headers, to a broker with 256 MiB
got 18 successes and 406 `OVERLOADED` in 14 s. Small requests were answered in 0.6 s meanwhile.

## Throughput

The target was 200,000 records/s each way through one broker. The figures are from `bench http`, with 216 B records,
48 ranges and 3 brokers of 3 cores, on an overloaded machine. Two versions ran alternately, three times each, in thousands of records/s:

| | Before | With less work per request, and the byte bound above |
|---|---|---|
| Produce, 1 per request | 12, 13, 14 | 12, 12, 15 |
| Produce, 1,000 per request | 338, 370, 384 | 263, 288, 338 |
| Produce, 10,000 per request | 223, 245, 247 | 239, 276, 285 |
| Events | 568, 598, 626 | 405, 439, 535 |
| Group worker | 170, 177, 178 | 172, 179, 179 |

The guess that small requests were slow because of an eagerly formatted error message, a long header
and a second hop to the event loop was wrong: removing them gained nothing measurable. In the profile,
the HTTP thread is the largest user, and 44% of it is the `write` system call. More HTTP threads were
not tried. The lower rates of events and of 1,000 per request are unexplained; the machine's load
average fell from 68 to 17 during the runs.

The group worker was the one bulk path below the target, and its rate did not follow the machine's
load. It waits for one commit per batch, and a batch is at most half of the prefetch limit. Raising
that limit from 1 to 2 MiB gave 261 and 276, in shorter runs. A larger one would evict lagging workers
sooner.

## The console at 30,000 ranges

The description of such a topic is 6.4 MB of JSON. The gateway reduces it to a grid of 128 by 600
cells, which was 53 kB, and the page zooms by asking for a part of the hash space. Earlier ranges are
found by undoing the seal log from the present. That needed one addition: a merge can join several
levels at once, so its seal now lists the depths of its parents. A label on every run of a leader
covered the seals, so only each leader's largest run has one.

## Input

Of 36 variants of a JSON Lines sample, as editors and exports write them, 28 were accepted with the
content that they held. The other 8 were refused with their line and cause: carriage returns alone, a
code fence, an array, a trailing comma, a comment, a null, a missing and an extra field.

## Prefetched records after a loss of rights

The [audit](audit.md) read 4,000 records by long poll after its token had lost the right. Three fixes were
weighed, and only the last was built. Discarding the client's prefetch queue on an access error misses a consumer
that has fetched to its end, since it never hears of the change. Reopening every consumer each second costs a
subscription per broker and poller. Closing all cached consumers when the tokens file changes covers both
cases, for one reopen per poller and change.
