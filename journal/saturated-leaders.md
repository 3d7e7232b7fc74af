# Moving keys off a saturated leader within 3 s

## Problem

Three faults left keys on a leader that could not carry them. With an inbound link of 30 Mbit/s, sends timed out at health `ok`
([bug](bugs/health-ignores-slow-commits.md)). A slow outbound link was reported, but moved nothing. A topic without autoscaling
[stayed on a saturated CPU](bugs/topic-stays-on-saturated-leader.md), and with autoscaling a broker with a quarter of its CPU needed [6.6 s](utilization.md) to reach a weight of 0.

## Evidence of a saturated link

| Option | Outcome |
|---|---|
| The commit delay | Inbound, it was only 53 to 63 ms. Slow followers cause it too. |
| Round trips to peers | Rejected on paper: fair queueing and policers add no delay to small frames. |
| Clients report their backlog | Rejected on paper: one client's link would move keys, and released clients report nothing. |
| The neighbors' connection checks, compared with each other | The [previous fix](bugs/slow-inbound-link-keeps-keys.md). It took 25 s, and missed any link on which 1 MiB passes in 2 s. Deleted. |
| **A passive symptom, which the broker confirms with a transfer** | Chosen (`LinkMonitor`). |

The symptom is that connections await the rest of a frame for a quarter of the time, or that records wait for their admission or commit.
The broker then sends and receives 150 ms worth of its present traffic, at most 2 MiB each way, and allows 100 ms plus five handshakes. A full link cannot do that, whatever its
bandwidth and queue. Three failures, with alternating neighbors, make the verdict. A neighbor of 0.2.0 sends no padding, so it confirms no inbound fault.

The first version sent 300 ms worth every 250 ms. In the simulator, that cut a saturated leader's rate from 68 to about 20 records/s.

## The decision

`SaturationRule` feeds the existing leader weight, so the return in steps and its backoff are unchanged. A move helps only if the broker is the cause. A peer that leads as much without
saturation shows that. Otherwise the move is a trial, of which an episode has one, and the weight returns if the saturation follows the keys.
At first, the next leader noticed a move only while the first one's weight was 0, and six equally slow brokers passed the keys on every 15 to 30 s.

A new stream's leader that took such a backlog was failed over after 500 ms of silence, since it did not count as monitored by its followers in its first 1.8 s. Its first completed operation now proves that it is.

## Measurements

Three real brokers, one range, 45 Mbit/s of records, and `tc tbf` at 30 Mbit/s before the leader; one run each on a busy machine.

| Records; queue | Before | Health `degraded` | New leader |
|---|---|---|---|
| 10 kB; 400 ms | `ok` and no move for 48 s | 1.4 s | 1.9 s |
| 200 B; 5 ms | Not run | 1.5 s | 1.5 s |

`SaturatedLeaderTest` shows the 3 s for both directions and for a quarter of the CPU, and at most one move when all brokers are slow.

## A find on the way

The received rate was part of the gossip's urgent fields, so every loaded broker broadcast every second. On 90 simulated brokers, control traffic was 60 kB/s per broker under load, and 7 kB/s when idle.

## The regression on 90 unequal machines

At `884e00cf`, `fast-surge.json` with 2,000 clients had a p99 of 12.8 s and 33,000 handoffs. On the same machines, `d3357f26` had 367 ms and 10,000 (one run each; some hosts withheld up to 1.1 of a broker's 2 cores).
One cause was the slow copy of [producer state](producer-state.md). The others were in this control loop:

| Cause | Evidence | Change |
|---|---|---|
| The rule reacted to 1.5 s at 80%, whatever the peers' utilization. | Eight brokers went to 0 within 1.5 s, at a median of 71 to 73%. | The broker needs 8 times the median delay, and a led rate 20% below its earlier one. Without that fall, the evidence must last 5 s more. |
| The review compared counts of saturated peers, which are noise on 90 brokers. | Weights returned from 0 to 100 after 8 s, and fell again. | Only a trial is reviewed. |
| Bandwidth checks failed for lack of CPU time. | With TLS, 15 brokers went to 0 within 0.3 s, some at a utilization of 26%. | The timeout and the padding grow with both sides' measured CPU delay. |
| A layout waited for every operation of the topic, forced splits included. | From reading. After a rack cut, some keys fell 29 s behind. | It waits only for changes of leader. |
| Healing took all of the scheduler's slots. | From reading | Layouts have the first claim to half of them, and the most overloaded source goes first. |
| Transfers to a saturated leader were dropped, which was up to half of the leaders. | From reading | They start if the source has 1.25 times the key space. |

Separate limits for healing and layouts were tried first. They doubled the concurrent handoffs of a busy cluster, which a test forbids.

The simulator reproduced the imbalance, but not the backlog of seconds. A patched `ScaleRun`, which is not kept, had 45 brokers of one core at a modelled 750,000 records/s. A fifth of them had 45 to 75% of the speed, all had random
slowdowns of 1 to 3 s, and a Prepare on a new replica took 2 to 4 s at 70% of the speed. Each row is one seed. Shares are multiples of 1/45, and shares and p99s are means over the last 50 s.

| Load | Changes | Handoffs in 80 s | Leaders at the end | Largest led share | Largest replicated share | p99, ms |
|---|---|---|---|---|---|---|
| Median utilization 55% | None | 3,493 | 34 | 2.36 | 1.96 | 276 |
| | The layout's (`56634734`) | 3,771 | 34 | 2.16 | 2.18 | 231 |
| | The rule's (`b3419dbd`) | 1,743 | 41 | 1.52 | 1.72 | 151 |
| | **Both** | 1,166 | 41 | 1.40 | 1.62 | 154 |
| Up to 40% | None | 1,311 | 42 | 1.52 | 1.74 | 93 |
| | **Both** | 650 | 43 | 1.36 | 1.60 | 72 |
| Faster cores, and a rack cut | None | 4,933 | 25 | 2.60 | 2.24 | 144 |
| | **Both** | 2,996 | 27 | 1.98 | 2.12 | 89 |

On 90 other machines, `171360dd` then had a p99 of 647 ms with 2,000 clients (one run). It includes the faster copy, but not the change to the bandwidth checks. The p99 was about 200 ms until two brokers went to 0 at utilizations
of 63 and 83%, which only a link verdict explains. About 20 more then lowered their weights within 20 s, with 31,000 handoffs. **A cluster at a median of 70% can still cascade.**

## What remains

- Above about 110 Mbit/s, the padding is at its limit, and a check fails only if its share of the link is below 170 Mbit/s. A full link of 1 Gbit/s with few connections may pass.
- A broker checks nothing in its first 5 s, or with fewer than two live peers.
- CPU delays above 75 ms can still fail the checks, and the health then blames the link.
- Followers are balanced by their count of streams, not by bytes. The busiest one replicated about 1.4 times the mean of the working brokers in the runs above.
