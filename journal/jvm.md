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

## Heap headroom

These runs were on a busy machine, with different options on the brokers of one cluster.

ZGC started nearly every young collection at 92% of the heap. In one surge, three of six brokers then
stalled their loops in allocation or relocation, for up to 12 ms. That run gave the collector's threads
nice 10 in three of every five seconds, which probably caused the stalls: other runs had none. So the
collector keeps its priority, and `HeapHeadroom` sets a soft limit of 80%, because the data path now
preempts it.

| 150,000 records/s on 6 brokers, two per row | Collector's workers, cores | Resident, MiB | Stalls |
|---|---|---|---|
| Default | 0.009, 0.013 | 728, 727 | 0 |
| **Soft limit of 80%** | 0.014, 0.016 | 638, 630 | 0 |
| The same, with `-XX:-ZProactive` and a major collection each minute | About 0.010, 0.014 | 645, 648 | 0 |

The last row gains too little for two more options. Generational Shenandoah was a wrong guess: unlike ZGC's
heap, its heap gets transparent huge pages here, but the data thread took 0.53 and 0.59 cores at 250,000
records/s against 0.54 and 0.56 with ZGC, and its own threads took 0.07 cores instead of 0.025.

## Less work for the optimizing compiler

On 90 brokers, C2 still took 5% of a core at the peak, in bursts of a whole core, and [bursts set the p99](cpu-quota.md) there.
A method that runs once per block reaches C2's threshold only after minutes. Nine brokers on one busy machine, each with other options,
ran `surge-one-topic.json` at a tenth of its rate. The figures are CPU seconds from one run.

| Options | C2 before the peak | C2 in the 30 s peak | Data thread in the peak |
|---|---|---|---|
| Default | 13.5 | 1.4 | 6.9 |
| No uncommon traps | 12.3 | 0.9 | 6.9 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 7.5 | 0.7 | 7.0 |
| **Both** | 6.9 | 0.5 | 7.2 |
| Both, with half those sizes and `MaxInlineLevel=6` | 6.6 | 0.4 | 7.5 |
| C2's thresholds at about a quarter | 18.5 | 2.3 | 6.9 |

Lower thresholds were a wrong guess: they compile more methods, not the same ones sooner. The bold row was then tried on 90 brokers, and kept.
