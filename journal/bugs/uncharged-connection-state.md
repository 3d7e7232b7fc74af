# Subscriptions, rejections and running workers had no common budget

**Found by** a model, by reading the collections of the broker and the gateway. None of the three was shown to halt a real broker.

**Cause.** A consumer could hold 65,536 subscriptions, and a producer 65,536 unconfirmed rejections, on each of 16,384 connections per client. An HTTP worker's running poll took its batch before it waited for
the encoding budget, and its prefetched records were not counted. 120 workers that read records of 1 MB through a heap of 512 MiB did not exhaust it.

**Fix.** Handlers report that state with `Connection.setStateBytes`. Above three eighths of the base size in total, `ClientAccounts` closes the largest connection of the largest client. Charging it as buffered bytes was rejected:
it never drains, so healthy consumers would have looked stalled, and been evicted first. A worker now polls within the encoding budget, and running workers lose their prefetched records above 64 MiB.

**Tests.** `ConnectionStateTest`, `ClientAccountsTest#evictsTheLargestStateOfTheLargestClient` and `RunningWorkerMemoryTest`.

**Cost.** A default broker holds about 780,000 subscribed intervals. The first limit was 524,288, which a model tester calculated to be too few for B6: 600 consumers of 3,000 runs on three brokers
(`ClientAccountsHeapTest#subscriptionsOfASurgeFit`). The 120 workers took 45 s instead of 31 s, in one run each on a busy machine.

## The brief's workload with a broker down

Those consumers still exceeded the limit if one broker served over 43% of them (Q35), although its heap was mostly unused. The state may now take up to the whole base size, while that is at most half of what
the other buffers leave. That is two million intervals, so one default broker can serve all 600 consumers alone. When the other buffers fill, the limit falls back to its row of the table.
The tests are `ClientAccountsHeapTest#subscriptionsOfASurgeFitOnTwoBrokers` and `#wholeSurgeFitsOneDefaultBrokerOnlyWhileOtherBuffersAreUnused`. One real default broker kept 600 consumers of 3,072 separate intervals each, which it counts as 253 MiB, without an eviction. Before the fix, that load did not finish in 150 s. The brief's own workload did not run.

## Barriers, sealed runs and idle connections

A leader that could not commit kept every barrier request until it stalled: all 20,000 in `PendingBarrierTest`. Each now counts as 256 uncommitted bytes, so it pauses its connection and stalls the leader as a record would.

Sealed runs and the fixed state of connections are part of the [measured live data](budgets-exceed-heap.md#heaps-that-are-smaller-than-the-sum). When that fills the heap, rolls and forced handoffs wait, and
a client with 64 connections gets no further one (`ClientAccountsHeapTest`). Recoveries and the handoffs of placement continue.
