# A congested broker redirects its consumers

This was built in afd20085, and removed again.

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
| The broker redirects random sessions while its commits queue and a member of its set has no such delay. | Built (`CongestionMonitor`, `SessionShedder`). It uses the existing redirect, so it works with clients of 0.4.0. |

The delay counts above the fastest recent commit, so a distant broker keeps its consumers. The first version waited 0.4 s for its peers' reports, which take up to 1 s, and so redirected in a general overload too.

## Measurements

In `CongestedBrokerTest`, one broker's link drops to two thirds of what it sends. The slowest consumer is on time again after 6, 10 and 9 s. Without the redirects, it was still 0.7 to 1.7 s late after 12 s.
The planner moves the keys in both cases. With a single producer, the redirects gained nothing: its congestion window keeps the backlog in the client, so the commits do not queue.

On 90 brokers (3a771ece, JSON), no session was redirected at 0.3 or 1.5 M records/s, and 365 of about 18,000 on the way to 3 M. The brokers that were late there mostly kept their sessions. That run had no counterpart without the redirects.

## Why it was removed

An independent model tester showed that **a commit's delay does not say whose machine is slow.** A healthy leader with two congested followers [sent its consumers to them](bugs/healthy-leader-redirects-to-slow-followers.md), where they lagged by up to 47 s.
Before the finalization, a general slowdown also [sent consumers in a circle](bugs/unfinalized-brokers-exchange-consumers.md).

A fix counted a peer only while it led records, and took its latest commit as its delay. The healthy leader then still redirected in two of three seeds, and the congested one recovered too late in two of three.
The harm was proven and the gain was not, so the commit "Remove the redirects of congested brokers" removes the mechanism and its test.

The problem remains. A next attempt needs evidence about the broker's own machine, such as its threads' wait for a core, and should let the consumer compare before it moves.
