# Garbage collector and JIT warm-up

Conditions as in [flush-policy.md](flush-policy.md): one run per figure.

## Collector

| Collector | Load | Pause p50 / p90 / max | Broker cores | Resident | Deliver p99 |
|---|---|---|---|---|---|
| G1, 5 ms goal | 500,000 records/s | 1.9 / 3.0 / 10.6 ms | 3.5 | 463 MiB | 5.8 ms |
| ZGC | 500,000 records/s | 0.1 / 0.3 / 4.7 ms | 3.5 | 704 MiB | 5.8 ms |
| G1, 5 ms goal | surge | 2.4 / 7.2 / 21.5 ms | | 363 MiB | |
| G1, 128 MiB young generation | surge | 4.0 / 11.2 / 24.9 ms | | 449 MiB | |
| ZGC | surge | 0.1 / 0.4 / 7.8 ms | | 700 MiB | |

With 4 cores the collector makes no difference. With 2 cores, G1 paused each broker four times a
second, over 1% of the time, which is enough to decide a p99. ZGC is the default; it costs about
300 MiB of resident memory, because it uses its whole heap. The surge rows differ in other settings
too, so only their pauses are comparable.

## Cold brokers

In the first surge runs, each broker that joined was declared down about 2 s later, when it received
its share of the load, and 120 to 240 ranges were recovered with no fault injected. The longest delay
was 0.4 to 1.3 s. Similarly, the first stream roll of a run raised one second's p99 from 5 ms to 18 to
57 ms, and a restarted broker delayed records by 218 ms.

| Option | Result |
|---|---|
| Compile rare branches too (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | Alone, no gain: the roll still cost 39 ms, and the false recoveries stayed. On a joining broker C2 then used 0.6 of its 2 cores 25 s after the start. Dropped for brokers. Kept for the load generator, whose own stalls at the first roll (up to 147 ms) disappeared with it. |
| C1 only | No compiler load, but twice the user time on the data threads; surge p99 22 ms. Dropped. |
| Run a throwaway four-broker cluster on the simulated runtime for 3 s before joining | No false recovery in any later run. The roll's worst second fell to 9 ms. Kept. |
| An ahead-of-time cache | Not tried. It needs a training run in every build. |

The warm-up needs no port and no file, and it runs handoffs, splits, merges and recoveries, which real
traffic reaches too rarely to warm them. Its price is start-up time: a broker listens 4.2 s after its
start instead of 1.5 s, so an outage of the whole cluster lasts that much longer. `--warm-up 0s` turns
it off.
