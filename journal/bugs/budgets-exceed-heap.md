# The memory budgets added up to several heaps

**Found by** a model, by adding up the list in `docs/operate/capacity.md`. [One table](../memory-budgets.md) has since replaced `HeapBudget` and `MemoryBudgetSumTest`, and reserves heap for spans and groups.

**How it showed.** One of three default brokers held a topic of 340,000 ranges, 130 incomplete requests of 2 MB from two addresses, 480 incomplete HTTP heads, 100 long polls
of 1 MB records, 8 HTTP producers and a description with ranges. Each is within its documented limit. The broker exited with `OutOfMemoryError` within 15 s. Restarted under the same load, it survived one run.
With the fix it survived both, and its resident memory peaked at 2.2 GB.

**Cause.** Each budget was a fraction of `-Xmx`, and the fractions added up to almost five, beside fixed budgets of 0.6 GiB. The documented advice to raise `-Xmx` could not help, because it raised every limit too.

**Options.** One budget for everything would let a burst of uploads refuse a topic, and durable state cannot be evicted for a buffer. Limits that fit 512 MiB together would allow
about 300 topics and 16 HTTP polls per broker. A larger heap with the same limits costs only address space until the budgets are really used, so that was chosen.

**Fix.** The budgets are fractions of a *base size* (`HeapBudget`), which is an eighth of the heap. The default heap is 4 GiB, so every default limit is unchanged. Direct memory has the same limit as the heap.
`HeapHeadroom` keeps the soft heap limit at 80% of the base size, as before, and raises it to twice the live data. A fixed soft limit would either let garbage fill 3 GiB or make ZGC run without a pause.

**Tests.** `MemoryBudgetSumTest` starts a JVM with the broker's options, and adds up its budgets. With the old options it fails, as it does if the base size is the whole heap. `HeapHeadroomTest.startsAtTheBaseSizeAndFollowsTheLiveData`.
The sizes per item in the sum are estimates, and only those of topics, ranges and producer IDs come from measurements.

**Cost.**

- A broker can take 4 GiB of heap and as much direct memory, where it used to halt at 512 MiB.
- With `-Xmx` above 512 MiB, the buffers of clients and the limits of the HTTP API are smaller than before, but never below the defaults.

**A first version** derived the limits on stored state from the base size also with `-Xmx`. The sum then fitted every heap from 4 GiB, but a cluster with `-Xmx2g` and 6,000 topics would have been over its limit
after the upgrade, against R4, R5, U6 and U8. With `-Xmx`, those limits therefore follow the whole heap, as they always did (`limitsOnStoredStateFollowOnlyAnExplicitHeapSize`).

## Heaps that are smaller than the sum

That fix left `-Xmx` and machines below 6.7 GiB open. With `-Xmx512m`, the load above still halted a broker within 12 s.

**Options.** Lower fixed limits would break R4, R5, U6, U8, X10 and H10, each of which is promised for such a heap. The used heap as a signal needs no accounting, but it includes garbage up to the soft limit, so
it would refuse plain use. The heap after an ordinary collection includes whatever was allocated during it, which is everything on a starved CPU.

**Fix.** Each buffer budget charges its bytes to `SharedHeapBudget`, and enforces the lower of its own limit and what the others leave. Together they get half of the heap that the remaining live data leaves. `HeapMonitor`
measures that data as ZGC's old generation after an explicit collection, which promotes everything that is live. Topics, ranges, producer IDs, rolls and the connections of large clients stop at 90% of the heap.
With two thirds instead of half, the broker survived too, but with 460 of 512 MiB live: descriptions and prefetched records are charged late or not at all.

With the fix, brokers of 128, 256 and 512 MiB survived that load, with a topic of the most ranges that each allows.

**Tests.** `ClientAccountsHeapTest`, `ProduceBudgetTest`, `EncodingBudgetTest`, `FreeHeapRangeBudgetTest`, `FreeHeapProducerBudgetTest` and `HeapMonitorTest`. They replace `allBudgetsFitAnExplicitHeapSize`, whose fixed sum cannot hold beside the promised limits.

**Cost.** Above a third of the heap, a broker runs a major collection every 30 s, and about every 2 s under the load above. It then spends much of its time in allocation stalls, and loses leaderships.
With 128 MiB, an HTTP request with 8 MiB of the shortest lines gets `OVERLOADED`, by calculation.

**What remains open.** Spans of sequences and consumer groups do not consult the free heap, so they can grow into its last tenth. `budgetsThatIgnoreTheFreeHeapFitIntoItsLastTenth` shows that, and is expected to fail.
Dropping spans early would break U6, and the limits of groups are part of replicated state. A member also applies whatever its coordinator has accepted, and direct memory has only its fixed budgets.
The limits on closed streams, producer IDs and consumer groups were added up, but not filled together on real processes.
