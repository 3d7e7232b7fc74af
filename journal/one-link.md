# One link per producer, and the client's own cost

## Problem

On 90 brokers at 0.3 M records/s, the I/O threads of a generator's 46 clients took 1.1 cores, and the pacing of the forwarding links was the largest part of the median delay (91f55ea3).
These are the shares of 3,045 samples from three generators. They include the consumers' clients.

| Work | Share |
|---|---|
| Waking from `epoll` | 29% |
| Socket reads and writes with TLS | 30% |
| The consumers' code | 19% |
| The producers' code, per record | 11% |
| The producers' ticks; other ticks; route and status lookups | 3.3%; 0.9%; 0.3% |

Timers and lookups are small. **A client pays per packet and per wake-up,** as [an earlier trial](many-clients.md#what-gained-nothing) had found.

## Design

With `ForwardingMode.ONE_LINK`, a client keeps one active link, and a standby in another rack. Its forwarder reaches other racks through the member of the leader's replica set in its own rack.
On 90 brokers, a forwarder has 22 client links instead of 67, and 31 peers instead of 29. [An earlier grid](forwarding.md#the-grid) was removed for lack of a fast detector, and because a rack's loss cut the paths to healthy leaders.

- **The first forwarder watches the second.** After about 175 ms without an echo, it asks the clients to reopen those channels, and then links to the leaders itself. The clients count no failure, and open no direct connection.
  A broker that is only slow is left without a resend. Both limits grow with the median delay of all peers, so a general overload moves nothing.
- **A lost rack** stops only the clients whose forwarder it held, until they take their standby. No other path crosses it.
- **The two links within a set have their own pacer.** By the flush policy's square roots, a record waits 6.8 units on average with a forwarder per rack, 6.9 in the grid with one pacer for all peers, and 5.4 with two.
  A broker's writes per unit are 13.6, 10.2 and 11.5. These figures are calculated.
- **A client with one link polls its buffer once per flush,** instead of four times. No record could leave earlier.
- **Idle channels get no ticks,** in the client or in the leader, where they took 4.7% of the data loop.

## Measurements

**The goal of halving the client's CPU time was missed.** `scenarios/many-clients.json` ran without handoffs and with one consumer, on 16 cores of a contended virtual machine: 200 producer clients and nine brokers.
Each figure is one run, the commits alternated, and 1ed79028 also has other work of this release. One run with a link per rack gave no figures, and the output of a third with one link was cut off.

| Commit and path | Cores of the clients' I/O threads at 30,000; 150,000 records/s | Median one-second p50 in ms, likewise |
|---|---|---|
| cc5502be | 3.3, 3.4, 3.3; 4.8, 5.4, 5.5 | 23, 30, 33; 46, 40, 36 |
| 1ed79028, a link per rack | 2.9, 3.1; 4.5, 4.1 | 15, 17; 39, 48 |
| 1ed79028, one link | 2.4, 2.8; 3.4, 4.2 | 72, 27; 42, 20 |

The first runs of 1ed79028 lost the most CPU time to the host, and carried only about 130,000 records/s in one sampled second. Packets and wake-ups remain, and only longer flush intervals would reduce them.

On 90 brokers at 1.5 M records/s (9705de5c, contended hosts, one run each, with the relay of deliveries), one link shortened a hop from 41 to 45 ms to 28 to 32 ms. The median generator's p50 and p99 were
218 and 3,523 ms, or 183 and 876 ms after a slower ramp, against 214 and 975 ms with a link per rack. The [packet model](grid-model.md) had found no clear gain either.

**A link per rack therefore stays the default.** Until 9705de5c, clients chose one link when there were very many of them. The scenario field `load.forwarding` selects the path.

## Checks

`GridTest` kills, pauses and slows each forwarder, and cuts the power of their rack. The random seeds with even numbers use one link if they have at least 9 brokers.
