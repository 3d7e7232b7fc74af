# Where the p99 goes at 500,000 records/s

Two runs of `latency.json` on an idle 32-core virtual machine changed one setting every 3.5 s, after
20 s of warm-up. Each figure is one such phase, so differences below about 1 ms in p99 are noise: the
unchanged phases gave 5.6, 5.9, 6.2 and 7.5 ms. An earlier attempt with one short run per variant
mostly measured the JIT compiler and the host's other tenants. [roofline.md](roofline.md) has the stages.

## Wrong guess: the disk

Data files are written in bursts of 8 MiB, and the C program showed that 1 MiB writes triple a commit's
p99. The commit "Flush busy streams continuously instead of in bursts of 8 MiB" wrote each 256 KiB at once,
padded, and started write-through only after several large groups.

| Flush | Commit p99 per record, ms | Delivery p99, ms | Broker cores |
|---|---|---|---|
| In bursts | 2.38 | 5.3, 5.6 | 3.25, 3.10 |
| Continuous | 2.26 | 6.2, 5.6 | 3.53, 3.20 |
| In bursts, threads pinned | 1.76 | 4.6 | 2.93 |
| Continuous, threads pinned | 1.37 | 5.3 | 3.21 |

It cost CPU and gained nothing end to end, so "Remove the continuous flush of busy streams" removes it.
`CrashConsistencyTest` had found that its padding could erase a later write-through on the simulated disk.
Checkpoints every 512 MiB instead of 64 gained nothing either (5.9 ms).

## The tail is waiting for a core

Every stage had maxima of 4 to 8 ms, even the wake-up of a commit thread, which does no I/O. A woken
thread waits behind a compiler thread although the broker has idle cores.

| Variant, set from outside the process | p50 / p99, ms | Broker cores |
|---|---|---|
| Compiler threads at `SCHED_IDLE` | 2.05 / 4.1; 1.95 / 4.3 | 3.33; 3.12 |
| A 0.1 ms scheduler slice for the data and commit threads | 2.05 / 5.9; 1.95 / 4.8 | 3.33; 3.13 |
| Data and commit threads on their own cores, delivery beside the compiler | 1.95 / 5.6 | 3.38 |
| The generator's threads on their own cores | 1.95 / 5.0 | 3.24 |

Only the first row clearly helps. It was not adopted: a saturated broker would never compile, and would
stay saturated. It needs a native call, and it was not tried on 2-core brokers in a surge.

## Shorter waits buy the median, not the tail

With the short slice, idle compiler threads and rare checkpoints:

| Variant | p50 / p99, ms | Broker cores |
|---|---|---|
| None | 2.05 / 4.6 | 3.33 |
| The commit notice leaves at once | 1.95 / 4.8 | 3.40 |
| The same, and no minimum block interval | 1.76 / 5.0 | 3.52 |
| The notice at once, 0.25 ms intervals in client and broker, threads pinned instead | 1.60 / 5.0 | 3.60 |

None was adopted. Each run also had one stall of 110 to 140 ms in the commits, about 60 s in. In one the
log's write and fsync took that long. The end of the disk's burst is the likely cause, and was not confirmed.

In the final runs the p99 was 6.2 to 6.9 ms, against 5.3 and 6.4 ms for the tag `baseline`, which cuts a block in every
loop pass and takes 7% more CPU. None of this work lowered the p99.

## Thread priorities

The first figures below come from 20 cores of a machine whose other 12 were overloaded. A socket write
cost twice its usual CPU, and the unchanged broker had a p99 of 6 to 21 ms. Latency showed nothing
there, so the measure is a scheduler trace: the time that data, commit and delivery threads spent in
run-queue waits of over 0.5 ms. One run at 150,000 records/s changed the variant every second, and each
variant had 4 s.

| Compiler and collector threads | Slices of data and commit; of delivery | Long waits, ms | Of these, behind a compiler |
|---|---|---|---|
| Default | Default, 2.8 ms | 123 | 59 |
| Default | 0.1; 0.1 ms | 102 | 33 |
| Default | 0.1; 0.5 ms | 73 | 16 |
| `SCHED_IDLE` | Default | 70 | About 12 |
| `SCHED_IDLE` | 0.1; 0.1 ms | 60 | 26 |
| Nice 19, `SCHED_BATCH`, a slice of 100 ms | Default | 109 | About 5 |
| The same | 0.1; 0.1 ms | 60 | 9 |

The compilers are only half of the problem. The rest is the control loop, flushes and checkpoints, which
only a shorter slice preempts. `ThreadPriorities` therefore does both:

- **Compilers get nice 10, not `SCHED_IDLE`.** An unprivileged thread cannot leave that policy, and a
  saturated broker would never compile. The warm-up still runs at the normal priority.
- **Collector threads keep their nice value.** See [jvm.md](jvm.md#heap-headroom).
- **It scans the thread names every 2 s,** for 0.002 cores. The JVM's own `-XX:CompilerThreadPriority` needs
  `-XX:ThreadPriorityPolicy=1`, and sets no slice. A launcher cannot reach single threads.

On an idle 32-core machine with Linux 6.18, `latency.json` then ran alternately without and with the
priorities and the heap headroom, at `--time-scale 0.4`. The two changes were not timed separately.

| Version | p50, ms | p99, ms | Maximum, ms | Broker cores | Resident, MiB |
|---|---|---|---|---|---|
| Without | 2.1, 2.0, 2.3 | 6.8, 5.8, 7.7 | 47, 15, 19 | 3.32, 3.23, 3.46 | 743, 737, 741 |
| With | 2.1, 2.3, 2.1 | 5.0, 5.4, 4.9 | 15, 17, 37 | 3.46, 3.56, 3.47 | 641, 648, 691 |

The p99 falls by 26% for about 4% more CPU, by medians. That is less than the 4.1 to 4.3 ms of `SCHED_IDLE`
above, but those phases came after 20 s of warm-up, and these runs after 8 s.

A surge on 4 + 2 brokers of 2 cores, at 40% of the rate, alternated the variants every second on the same
busy machine. The median one-second p99 was 20.9 ms without priorities and 20.7 ms with them, and that
of acknowledgements 14.1 and 12.9 ms.

A profile of the data thread showed no periodic work worth moving. Socket calls and wake-ups are over
half of its time, and the largest Java method, `RangeLoadMeter.addBlock`, is 3%.
