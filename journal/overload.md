# Overload, and the first runs on many machines

All runs used 2-core virtual machines whose network is a tunnel in user space. The simulator gives
tasks no duration, so it had shown none of this. Every row is one run, and machines differ by 2x.

## The cluster collapsed, and stayed down

Nine brokers got a tenth of the production load from 300 clients, which is the same load per broker
and per connection. Latency rose, leaders were suspected, and about 140 recoveries followed within a
minute. Throughput fell from 150,000 to under 10,000 records/s. Nothing was lost.

| Cause | Evidence | Change |
|---|---|---|
| A client sorted all its waiting records at every route or connection event | 72% of its I/O threads' samples | Waiting records are grouped by interval |
| A rejection scanned the held records of all connections | 44% of one data thread's samples | They are kept per connection |
| 300 clients each resent up to 4 MiB after a rejection, through the link that carries heartbeats | By reasoning; throughput stayed near zero after the first two changes | A congestion window |
| A copy of producer state asked another source after 25 ms without a page | By reading; transfers were over half of a data thread's samples | It waits 200 ms for a page in flight |
| Such a copy never ended | No open marker for 60 s | [One scan of the rows](producer-state.md) |

The first two changes alone did not stop the collapse. The third and fourth were measured together,
and together with a pre-touched heap of fixed size, so their separate gains are unknown. The nine
brokers then held 150,000 records/s without a recovery. With a rack cut off, they held 115,000 to
155,000 until the last cause closed a third of the keys.

The window halves when an acknowledgement takes longer than 200 ms plus twice the recent minimum, and
otherwise doubles per round trip. A constant limit would throttle a cluster whose disks are all slow.
The first version started every connection at 16 KiB. A client test expects the configured window
before the first acknowledgement, so only a reconnection or a large rejection starts small.

Two runs degraded at the same second, about 48, with a heap that could grow from 1 to 3 GiB. ZGC used
the whole heap before it collected, and first use of memory is slow on these machines. That is the
likely cause, but it was not isolated.

## Pacing did not help

At 55 records/s per connection, nearly every record is a packet. The guess was that longer intervals
would save half of the CPU. One run at 105,000 records/s changed them every 10 s:

| Client, ms | Block, ms | Acknowledgement, ms | Delivery, ms | Idle CPU of one broker | p50, ms |
|---|---|---|---|---|---|
| 20 | 4 | 100 | 4 | 16% | 38 |
| 20 | 8 | 100 | 8 | 17% | 42 |
| 20 | default | 100 | default | 15% | 46 |
| 20 | 4 | 40 | 4 | 17% | 48 |
| 10 | 4 | 100 | 4 | 19% | 45 |
| default | 4 | 100 | 4 | 24% | 49 |
| 20 | 4 | default | 4 | 21% | 49 |
| default | default | default | default | 19% | 49 |

The differences are within the noise. An interval of 20 ms can save at most 40% of the requests at that
rate, and TCP presumably sends its own acknowledgement where ours is withheld. The experiment was a
few hard-wired delays, and was not committed. Sending through a grid of gateway brokers would at best
halve the packets, by calculation, for a second hop and a second protocol.

## Still open at 90 brokers

The figures are in [docs/scale.md](../docs/scale.md).

- From an end marker to its open marker took 0.3 to 1.5 s, against milliseconds on one machine. Likely
  parts are the copy and the checkpoint of 100,000 producers that all change within seconds, and a
  coordinator that shares two saturated cores. It was not profiled.
- Replacing lost followers, and restoring rack spread, each hand off every range within about 3 s. The
  pace is per joining broker, and nothing limits it for the cluster.
- When load falls, one compaction of the layout moved 4,700 of 5,700 ranges at once, and delayed some
  records by 4 s.
- In the power loss at the peak, 0.9 M of 143 M sends failed. Their error codes were not recorded.
- At the peak there were 51 false recoveries in two minutes.
- Some keys were still 30 s behind when the rate had fallen to a quarter. The cause is unknown; a
  congestion window at its minimum would explain it.
