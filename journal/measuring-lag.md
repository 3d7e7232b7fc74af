# Measuring lag in the benchmark

**Problem.** `bench run` printed PASSED and a replay time of 8 s for consumers whose lag was still rising. The replay time ended with the last record
that was scheduled before the join, and the drain after the load hid the rest.

| Option | Why not, or why |
|---|---|
| The highest latency in each window | A worker that receives nothing adds no sample, so starvation looks like health. |
| Ask the brokers for each consumer's lag | It trusts the system under test, adds load, and does not work for Kafka. |
| The age of the oldest record that is delivered *after* a time | Chosen. Every record arrives by the end of a passing run, so this is exact, and it costs one minimum per delivery. It is known only after the run. |

A run whose consumers end behind says `LAGGING`, and still exits with 0, because it broke no promise.

A group's workers share one checker, since keys move between them. A group may repeat records after a refused commit, and the repeat can arrive before
the refusal. The checker therefore counts repeats, and fails at the end if they exceed the records that refused commits covered.

The first version counted only commits that returned false. On overloaded brokers, `group-restarts.json` then reported 9,000 to 75,000 violations. A worker's `close`
gives up after its session timeout, and *fails* its last commit instead. With 100 groups and a majority paused for 5 s, one run had 37,609 unexplained repeats of 37,983. Once failed
commits counted too, the next run had 54,342 repeats and no violation. The bound is a count per group, so it does not prove that each repeated record is one of those.

A filtered service must be checked for gaps without a bit per record that it does not receive. The header's value is therefore a function of the key, and each value
has its own sequence numbers. Filters on headers that change from record to record of one key are left to the simulator.

## The generator's heap

With `-Xms6g -Xmx12g`, all producers and consumers of the generator stalled for about a second, two seconds into each catch-up (6 of 6 runs). That looked like a [live p99 of 1.0 to 1.7 s](chunk-cache.md#the-third-design).
A catch-up raises the allocation rate from nearly 0 to 4 GB/s. In a GC log, ZGC started only at 95% of the soft limit, which was the pre-touched heap, and took 0.6 s. The heap must grow meanwhile, and the deliveries during the stall
matched the 0.4 GB/s of a virtual machine's page faults.

The soft limit is now half of the initial heap. With 6 GiB, collections then started below 3 GiB (1 run, on a busy machine). With the launcher's 12.8 GiB there was no stall before or after this change (3 runs each), so its gain in latency is not shown.
Before blaming the brokers for a live p99, check `recordsPerSecond` in the same window.
