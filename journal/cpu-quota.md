# The tail on 90 brokers is a CPU quota

After [forwarding](forwarding.md) and the [flush policy](flush-policy.md), the p99 at 1.5 M records/s was about 90 ms, twice the
packet model's. The machines looked a third idle, yet the data loop's timers were 10 to 30 ms late at the p99.

The runs below used 90 brokers and 40 generators, with a ramp of 45 s. Each changed a variant every 10 s at the peak, and
a figure is the median second of one such phase. Equal phases differed by up to 30 ms in the first two minutes, and by 4 ms later.

## The cause

A real-time thread that slept for 1 ms at a time saw stalls of 5 to 15 ms. They all ended at the same offset within
100 ms. The host's own accounting showed a median of 87% of each machine's cores in use, when the guest saw about 70%.
The host therefore appears to enforce its two cores as a quota per 100 ms, which includes its own work for the
machine's packets. A machine that exceeds it stops entirely until the period ends. The probe ran for 3 s on three machines.

That explains why thread priorities and scheduler slices had gained nothing: a compiler at the lowest priority uses the quota like any
other thread. The table gives a broker's share of commits above 30 ms in 10 s, relative to its own mean.

| In those 10 s | Samples | Relative share |
|---|---|---|
| The C2 compiler took under 2% of a core | 285 | 0.8 |
| 4 to 8% | 292 | 1.2 |
| Over 8% | 53 | 1.7 |
| No major collection ran | 634 | 0.85 |
| One ran | 446 | 1.22 |

## What each change gained

| Change | Before | After | Kept |
|---|---|---|---|
| Intervals that grow with the square root of the queueing delay | p99 112, 113, 105 ms | 98, 97, 91 ms | Yes |
| Delivery pauses by sockets, not by sessions | Stage p99 10 to 15 ms | 2 to 3 ms | Yes |
| Clients count the next hop's interval, and move for a gain of 20% instead of 40% | p99 96 ms | 92, 91, 91 ms | Yes |
| They move for 8% | 95 ms | 98, 102 ms, while streams rolled | No |
| No proactive major collections | 1.9 per broker and minute | 0.2 | Yes |
| The client polls its buffer four times per flush | Generator 1.32 cores | 1.20 cores, at the same latency | Yes |
| Dense producer rows | Data thread 0.34 cores | 0.28 cores in the next run, in which 11 brokers led nothing | Yes |
| Unboxed channel maps, and no scan per tick | 8% of the data thread | 4 to 7% | Yes |
| A client sends when the forwarder's batch arrives | p99 91, 95 ms | 91, 92 ms | No |
| A forwarder sends when the client's batch arrives | The same | 97, 89 ms | No |
| The same, for every second batch | The same | 93, 95 ms | No |
| The queueing delay is smoothed over 2 s instead of 0.25 s | The same | 94 ms | No |
| Client intervals 30% shorter; peer and block intervals 30 to 40% shorter | The same | 88; 96 ms | No |
| The leader's fsync waits up to 4 ms to join a follower role's | Commit thread 0.061 cores | 0.056 cores | No |

The square-root phases used references of 4, 3 and 4 ms, and the last also had the deferred fsync. The guess behind answering
batches was that it would save TCP's own acknowledgements. It was wrong: a broker already received fewer packets than it sent.

One phase had intervals of under 1 ms by mistake. Its p50 was 302 ms, with 12,000 packets/s into each broker, and no range was recovered.

## Less compilation

Half of the brokers got lower inlining limits and no uncommon traps, and the other half got them in the next run. These figures are
means over 45 brokers, for the 30 to 40 s in which the rate reached its peak. The options are now the default.

| Run | Options | C2, cores | Data thread, cores | Commits above 30 ms | Timers over 10 ms late |
|---|---|---|---|---|---|
| 1 | Without | 0.072 | 0.28 | 0.73% | 0.83% |
| 1 | With | 0.034 | 0.30 | 0.68% | 0.75% |
| 2 | Without | 0.081 | 0.28 | 1.57% | 1.25% |
| 2 | With | 0.030 | 0.30 | 0.57% | 0.56% |

## Moving leaders off slow machines

The first placement by utilization made a healthy cluster worse. It handed off 66,000 ranges in 185 s, against 67, and
p50 / p99 rose from 40 / 91 to 48 / 137 ms. Copying producer state is itself a burst. The moves also scattered each slice over
more leaders, which raised the delivery stage's median from 0.1 to 5 ms. Placement now relieves only clear outliers.
