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

## What remains

- Above about 110 Mbit/s, the padding is at its limit, and a check fails only if its share of the link is below 170 Mbit/s. A full link of 1 Gbit/s with few connections may pass.
- A broker checks nothing in its first 5 s, or with fewer than two live peers.
- A starved control loop can fail the checks too, and the health then blames the link.
