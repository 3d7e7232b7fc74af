# Deliveries per core

## Problem

`fanout.json` should reach 7 M deliveries/s per broker core. It had 5.1 M, after 5.6 M on another machine, and nobody knew
whether that was a regression. **The target is still missed.**

## It was no regression, but a later change was

Three alternating runs at `--time-scale 0.4`, on an idle virtual machine with 32 cores:

| Commit | M deliveries/s per core | p99, ms |
|---|---|---|
| `4ba2e0a`, which had 5.6 M | 4.91, 4.86, 5.33 | 179, 22, 15 |
| `e2cdc25`, which had 5.1 M | 4.89, 4.72, 4.81 | 15, 21, 19 |
| `d9765b0`, where 16 consumers share a connection | 4.08, 4.09, 3.79 | 25, 31, 424 |

The medians of the first two differ by 2%, so most of the 9% was the machine. The third row costs 18% more CPU.

## Where the time goes

Two thirds of a delivery loop are in `writev`. These machines use the congestion control BBR, which paces a large write
with timers, and wakes the receiver for each segment. One broker with 3 cores and 150 services on 2 clients, on virtual machines with
8 cores, in M deliveries/s per core:

| Variant | BBR | CUBIC, first machine | CUBIC, second machine |
|---|---|---|---|
| One connection per consumer | 7.84, 6.81 | 6.45, 5.50 | 6.22, 6.18 |
| Shared connections, a pause of 1 ns per delivered byte | 5.09, 5.31 | 6.08, 6.46 | 5.93, 6.07 |
| **Shared connections, 2 ns** | 5.55, 5.45 | 6.78, 6.87 | 6.97, 6.08 |

Sharing costs CPU only under BBR. The longer pause gains 7%, and raises the p99 from about 9 to 12 ms; one run had 67 ms.
On a second BBR machine, about half as fast, separate connections kept up at 4.02 M, while all three shared runs fell behind
for good: lagging consumers share no frames, and after they leave the tail cache each reads the disk by itself.

## Tried

| Change | Result |
|---|---|
| A `SESSION_REPEAT` frame, so that a payload crosses a socket once for all its sessions (`eb4987f9`) | 8.98 M in one run. Removed in `8dd52cd8`: only the generator puts 75 services on one client. |
| One buffer for all `SESSION_SELECT` frames of a write (`2b9f60bc`) | Their allocation was 2% of the loop's samples. Not timed alone. |
| The whole scenario at `2b9f60bc`, with the 1 ns pause | BBR: 3.97, 4.11, 4.34 M. Reno: 4.50, 4.42, 4.54 M. One client per service, with 600 I/O threads in the generator: 3.71 M, once. |
| No `TCP_NOTSENT_LOWAT` | No gain in one run with one broker: 6.02 against 6.22 M. |

Setting the congestion control for loopback peers would only improve the benchmark. Even with a sixteenth of the bytes, the
brokers used 3.3 cores, which leaves 1 core of the target's 4.3 for 6.6 GB/s. A run of 24 s also includes much compilation.

## Result

At `7b4477f8`, the whole scenario reached 4.53, 4.65 and 4.85 M under BBR, with a p99 of 21 to 23 ms. In alternating runs under Reno, it reached 5.73, 5.72 and
5.79 M, with 20 to 21 ms. Against the 1 ns pause on another machine of the same type, that is 13% and 27% more per core, and
under Reno about twice the p99.

## A second attempt

This followed the repair of [a regression](chunk-cache.md#why-tailing-had-regressed). Two runs of `fanout.json` changed the variant every second, about six times each.
The second had a contended host. It also counted the busy time of the brokers' cores, because a write that returns early leaves its work to timer interrupts, which no thread is charged for.

| Variant | First run: ns of delivery threads per delivery | Second run: busy cores of the brokers; of the generator |
|---|---|---|
| A pause of 6 ms | 142 | 8.12; 12.56 |
| **A pause of 12 ms** after a flush of several MB | 126 | 7.72; 12.01 |
| `TCP_NOTSENT_LOWAT` of 4 MiB instead of 128 KiB | 123 | 7.76; 12.58 |
| Both | | 7.36; 11.93 |
| One promise per 128 KB instead of one per buffer | 139 | |
| The sockets take turns with writes of 64 KB, to avoid the pacing timers | 153 | |

The higher `TCP_NOTSENT_LOWAT` gains 5% of the brokers' cores. It was not kept, because each stalled connection could then hold 4 MiB of [kernel memory](socket-budget.md).

7 M deliveries/s per core leave 4.3 cores. Ingest, control and the compiler take 2.0, and [bare writes](chunk-cache.md#roofline) of the bytes 2.5. The limit under BBR is therefore 6.7 M,
unless ingest gets cheaper. [Performance](runs/one-machine.md#fan-out-and-lag) has the result.

## Cheaper ingest

Commits came every millisecond, although their records then waited up to 12 ms for a flush. A broker whose delivery loops all pause for 10 ms now recommends the longest [linger](commit-cycle.md).
Clients follow that only while it does not lower their rate. Each variant ran once, with 200 services on three brokers of 2 cores; lingering there began at a pause of 5 ms.

| Variant | M deliveries/s per core | Cores of data loops and commits | p50, ms |
|---|---|---|---|
| None, as the first and the last run | 3.13; 3.00 | 1.20; 1.17 | 12; 15 |
| **Lingering** | 3.41 | 0.76 | 18 |
| A longest pause of 24 ms instead of 12 | 3.08 | 1.17 | 18 |
| `TCP_NOTSENT_LOWAT` of 4 MiB; again not kept | 3.33 | 1.10 | 17 |

The whole scenario then ran at `--time-scale 0.4`, alternately on a 32-core virtual machine. The host was contended during the first pair.

| Build | M deliveries/s per core | p50, ms | p99, ms | p99 of acknowledgements, ms |
|---|---|---|---|---|
| `40ce475c` | 3.72, 4.13, 4.03 | 16, 10, 10 | 47, 23, 35 | 16, 8, 9 |
| With lingering, and all other changes since | 4.20, 4.78, 5.12 | 17, 15, 15 | 51, 29, 28 | 16, 14, 14 |

The median gains 19%, for 5 ms of median latency. **7 M is still missed.** Most of the rest is the kernel's copy of 6.6 GB/s.
