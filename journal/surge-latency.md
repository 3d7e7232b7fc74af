# The surge: cold brokers and the commit notice

All figures: one 32-core AMD EPYC virtual machine, brokers of 2 pinned cores, 216 B records, a fan-out
of 49, no added fsync delay.

## Roofline

| Part of a delivery | Mean, ms | Worst, ms | Set by |
|---|---|---|---|
| Wait for the next block | 1 | 2 | The [flush policy](flush-policy.md) |
| Five hops and one fsync | 0.7 | | The hardware: 40 µs per hop, 0.11 to 0.3 ms per fsync, and the wake-ups |
| Commit notice to a follower | 0 | 0 | It could leave at once |
| Wait for the next delivery flush | 3 | 6 | The flush policy |
| That flush: 110 connections at 15 µs | 0.8 | 1.7 | The kernel |

That gives a p50 of 5.5 ms and a p99 near 10 ms. The two waits are bought CPU time: about 1,000
connections at one write per 6 ms take 2.5 cores, and without any wait they would take 30 of the 18.
A handoff pauses its keys for three more fsyncs and eight hops, about 3 ms on idle brokers.

## Problem

Every run peaked 5 s after three brokers joined, and the boundary p99 was 26 to 74 ms against a target
of 30. The suspects were cold code, new connections, new files and the copy of producer state.

## What the trace showed

Temporary log lines timed each step of each handoff, beside a CPU profile and the JVM's class loading
and deoptimization logs.

- Between old brokers, a handoff paused its keys for 15 to 23 ms. Onto a new broker it took 48 to
  162 ms, and no single step stood out: all were slow.
- The three new streams had the same three new brokers as their replicas, so no majority was warm.
- A new broker needed 100 ms to accept its 60 to 100 consumers. The simulated warm-up never runs Netty.
- Some seconds after it took load, a new broker still spent 0.47 cores in the C2 compiler, more than its
  data and delivery threads together, and most of their Java samples were in C1 code.

Two guesses were wrong. The warm-up's type profiles, which know only the simulated runtime, did not
cause a wave of deoptimizations: there were 6 in the first 400 ms. And the tail cache's allocations on
the data loop mostly took under 3 ms.

## Options

One run each on an otherwise idle machine: 100,000 records/s, a join at 19 s, and 25 s measured. Few
ranges split in that time, so the boundary figure is nearly that of the handed-off ranges alone, and
is far above the full scenario's. "Steady" is the typical one-second p99 before the handoffs.

| Change | Steady p99 | p99 | Boundary p99 | Maximum | Pause onto a new broker | Broker cores | Host wait, s |
|---|---|---|---|---|---|---|---|
| None | 13 | 41.5 | 234 | 363 | 48 to 162 | 9.0 | 18 |
| A: warm-up on 800 loopback connections | 13 | 16.3 | 90 | 199 | 57 to 116 | 9.0 | 11 |
| B: three layouts, with 6%, 24% and 96% of the share | 13 | 15.7 | 46 | 107 | 29 to 56 | 9.1 | 21 |
| A, and compiler threads in `SCHED_IDLE` | 12 | 55.3 | 70 | 309 | 12 to 32 | 9.3 | 6 |
| A, B, compiler threads at nice 10, and C: commit notices at once | 11 | 12.7 | 39 | 79 | 20 to 40 | 9.0 | 3 |
| A, B, `SCHED_IDLE`, and a flush pause of 3 ms instead of 6 | 11 | 13.6 | 30 | 149 | 22 to 29 | 11.0 | 4 |

Times are in ms. The commit notice was not timed alone. Only it can explain the steady p99 of its row,
since an even lower compiler priority gained less.

## Choice

- **A is kept,** with 512 connections and at most 1 s.
- **B is kept as `SlowStart`,** in five doubling steps a second apart. It wraps any plan instead of
  weighting the layout, so it also serves the layout for many leaders. It applies only if a leader's
  load would grow fivefold and by over 2,500 records/s. Its price is that such a broker takes its full
  share 4 s later.
- **C is kept,** unless the next block is due within 0.5 ms. Above 96,000 records/s per leader that is
  always so, and the notice still costs no write of its own.
- **Compiler priorities are dropped.** They shorten the pause most, which confirms the cause. But both
  runs with `SCHED_IDLE` had a stall outside any handoff, of 309 and 148 ms, probably a safepoint that
  waited for a starved compiler thread. And a saturated cold broker would then never get its compiled code.
- **The shorter flush pause is dropped:** it gains what C gains, for two cores.
- Connecting consumers ahead of the redirect was not built.

## The count of handoffs

It was 601 or about 1,090, depending on where the layout inserted the new leaders. At 60 s the topic
has 1,850 ranges, so the good case missed the 1,000 that the scenario must reach. The brokers now join
at 105 s, with twice the ranges and twice the load.

## The full scenario

| Version | p99 | Boundary p99 | Maximum | Handed off | Host wait, s |
|---|---|---|---|---|---|
| Before | 13.2 | 78.3 | 243 | 1,139 | 14 |
| A, B and C | 12.8 | 33.3 | 143 | 2,427 | 62 |
| With the join delay | 14.3 | 35.3 | 255 | 1,228 | 33 |
| With the join delay | 11.8 | 13.2 | 70 | 1,223 | 4 |

The first new run handed off twice the minimum, probably because its brokers joined on both sides of
a layout. A layout now waits 2 s after a join. That run also recovered one range with no fault
injected, which was not traced.

The steady p99 fell from 12 to 11 ms, not from 13 as in the short runs, whose old brokers were still
compiling. On a noisy host the last and largest step still costs over 100 ms.
Both runs with the join delay also peaked at 157 to 158 s, by 255 and 40 ms. The same second in two
runs suggests a cause in the system, which is not identified.

## The peak at 157 s

It did not recur in two full-length runs on a busy machine, where a peak of 255 ms would have shown in
the acknowledgements of both and in the deliveries of the second. The first had the full rate and half the
services, and its generator was saturated. The second had 40% of the rate, and 5,449 splits.

| Suspect | Evidence against it |
|---|---|
| The first Raft snapshot, after 1 MiB of splits | The second run logged snapshots, and took none |
| A rebalancing | Neither run had a handoff after 118 s |
| A stream roll | A stream holds about 0.4 of its 1 GiB by then |
| A timer in the broker | The second run's maximum was 43 ms in that second, as in its neighbors |

What depends on the bytes written remains: by then the brokers have written about 16 GB to one disk, whose
[burst](roofline.md) ends near 13 GB, and `latency.json` also stalled once per run. That is not confirmed.

## Commit `4ba2e0a` against `e2cdc25`

The full scenario ran alternately, old first, on a 32-core machine with a noisy host. All runs had 0 violations.

| | p99, ms | Boundary p99, ms | Maximum, ms | Broker cores | Host wait, s |
|---|---|---|---|---|---|
| Old | 44.3, 17.0, 26.0 | 53.5, 24.4, 30.7 | 191, 196, 136 | 6.5, 5.9, 6.1 | 495, 50, 118 |
| New | 14.1, 18.7, 13.4 | 18.6, 30.2, 14.5 | 194, 208, 109 | 6.1, 6.2, 6.1 | 46, 129, 24 |

The medians overstate the gain, because the old runs had more host wait. At similar waits, the p99 fell from
17.0 to 14.1 ms and from 26.0 to 18.7 ms. The maximum did not improve: the new runs all peak 7 to 9 s after the join.

## After sealing before the end marker

The target for the maximum is now 100 ms, and **it is missed**. Each row is three full runs on one 32-core machine. The rows ran on different
machines, an hour apart and with other changes between them, so they are no paired comparison.

| Minimum pause between deliveries | p50 | p99 | Maximum | Maximum from 113 to 120 s | Host wait, s |
|---|---|---|---|---|---|
| Counts sockets (`8c36658`) | 3.7, 3.3, 3.4 | 17.4, 17.0, 13.5 | 156, 287, 142 | 117, 139, 142 | 115, 5, 7 |
| Counts sessions again (`a7d06c5`) | 6.4, 6.5, 8.2 | 14.1, 13.6, 17.2 | 311, 209, 174 | 76, 93, 174 | 5, 12, 554 |

In the first row, 21 to 28 seconds of each run had a delay above 45 ms, mostly at the highest rates and with fast acknowledgements. The guess
was that a flush after nearly every block saturates the consumers' threads. Counting sessions cut those seconds to 7 to 14, but not the
maximum, so the guess explains only a part. On a quiet host the handoffs now stay under 100 ms. The remaining delays affect only
deliveries, last one to three seconds, and come at different times in each run. They were not profiled. The next suspects are the generator's
garbage collections and the connections that consumers share, which `e2cdc25` did not have.
