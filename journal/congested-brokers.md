# A congested broker redirects its consumers

## Problem

In the [pacing sweep](pacing-sweep.md), three to five of 90 brokers set the fleet's p99. Their hosts withheld one to two of their four cores. They kept sending about 100 MB/s, of which 85% were deliveries,
and their mean commit took 150 to 630 ms instead of 14. Their data loops were not busy. One stayed like that for 30 s, and the p99 of a typical generator was then 2 s.

The consumers' [race](replica-selection.md#slow-paths) did not move them. The stream that such a broker leads is late on every replica, and a race that gains nothing doubles its pause, up to a minute.

## Options

| Option | Verdict |
|---|---|
| The planner moves the broker's keys. | It does so, but leading is only a sixth of the broker's bytes, and each move delays records. |
| A consumer leaves a replica whose streams are all late. | Not built. The full readers are half of the bytes, and have too few sessions to know what is normal. |
| The flush policy's queueing delay is the signal. | Not built. It only doubled on those brokers, because it caps each sample. |
| The wait in the clients counts too. | Tried in the simulator, with no clear gain. A client could also state a false age. |
| The broker redirects random sessions while its commits queue and a member of its set has no such delay. | Chosen (`CongestionMonitor`, `SessionShedder`). It uses the existing redirect, so it works with clients of 0.4.0. |

The delay counts above the fastest recent commit, so a distant broker keeps its consumers. The first version waited 0.4 s for its peers' reports, which take up to 1 s, and so redirected in a general overload too.

## Measurements

In `CongestedBrokerTest`, one broker's link drops to two thirds of what it sends. The slowest consumer is on time again after 6, 10 and 9 s. Without the redirects, it was still 0.7 to 1.7 s late after 12 s.
The planner moves the keys in both cases. With a single producer, the redirects gained nothing: its congestion window keeps the backlog in the client, so the commits do not queue.
