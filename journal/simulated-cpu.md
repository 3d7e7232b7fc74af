# CPU time and bandwidth in the simulator

## Problem

Tasks took no virtual time, so saturation, slow machines and the cost of healing appeared only on 90 real machines.

## The model

| Option, compared on paper | Outcome |
|---|---|
| Charge each task its real CPU time | A seed would no longer replay. |
| Let the broker's code report its costs | The product would carry calls that only the simulator needs. |
| **Charge what crosses the runtime's interfaces** | Chosen: passes, socket calls, bytes, and the records and ranges in each frame. |

A task takes effect at once, and its loop then occupies a core for the charged time, in slices of 1 ms. The default model
charges nothing and draws no random number. A host's connections share its outgoing bandwidth in turns of 16 KiB, because
one queue per host would put heartbeats behind megabytes that TCP never has on the wire.

`EventLoop.getUsage` returns busy time and timer delay in both runtimes. Busy time is elapsed time and not CPU time, so a
broker that shares its core with other processes looks busier, where its CPU time would look normal.

| Cost | Value | Source |
|---|---|---|
| Socket write; byte | 11 µs; 0.25 ns | [roofline.md](roofline.md) |
| Socket write through a tunnel | 100 µs | [forwarding.md](forwarding.md) |
| Pass; read | 4 µs each | A write that wakes its reader costs 15 µs ([flush-policy.md](flush-policy.md)). The read is assumed to equal the wake-up. |
| Block on a follower | 11 µs | 33 µs on three replicas ([range-count.md](range-count.md)) |
| Record, led; followed | 0.8; 0.1 µs | 0.47 cores of user time per broker at 1.4 M records/s. The ratio is an estimate. |
| Range in a report or an assignment | 5 µs | 0.15 cores for the reports of 30,000 ranges |

Not modelled: the JIT compiler, garbage collection, thread priorities, incoming bandwidth, and work that no frame's size
shows, such as a coordinator's planning.
