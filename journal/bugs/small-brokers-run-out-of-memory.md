# Unequal heaps and stalled peers could exhaust a small broker

**Found by** a model, by reading (Q18 and Q75), and then shown by a model fixer on real processes.

**How it showed.** In `cases/limits/all-budgets-fill-together`, a broker of 128 MiB beside two default ones exited with `OutOfMemoryError` before any client had connected to it.

**Causes.** A coordinator checked topics, ranges and groups against its own heap, and the members applied whatever it had accepted. The queues to other brokers had fixed limits of 56 MiB per peer, whatever the container had.
The JSON body of a running HTTP request, with the cursors of a reset or a claim, was in no budget.

**Fixes.**

- Brokers gossip their heap, their `stored-state-bytes` and their free heap. Coordinators use the lowest of each (`ClusterMemory`). The free heap counts only for a running broker with a smaller heap,
  so that clusters of equal brokers behave as before. Followers already sent their limits on producer IDs.
- The queues to all peers share three sixteenths of the off-heap memory (`PeerQueueBudget`). A queue grows only while it is smaller than the free part, and each can hold 256 KiB and one frame.
  Closing the stalest connection instead was rejected: it would also close healthy links of a small broker under full load.
- Each HTTP request but a produce reserves 20 times its body in `StateBudget`.

**Tests.** `ClusterMemoryTest`, `PeerQueueBudgetTest`, `FrameChannelTest#queueStopsAtTheLimitThatOtherPeersLeave`, `StateBudgetTest#bodyOfARunningRequestIsReserved`, and the case above.

**Cost.** Gossip has about 12 more bytes per broker, which release 0.3.0 ignores. The smallest broker sets the cluster's limits, and a raised `stored-state-bytes` counts only once all brokers have it.
A broker of the smallest container queues up to 6 MiB for a follower instead of 8. Requests with large JSON bodies can get `OVERLOADED`.

## The smallest container

With `-XX:MaxRAM=720m`, the same load took 763 and 780 MiB of anonymous and shared memory. The heap of 432 MiB was fully committed, and the JVM took about 265 MiB beside it and its buffers, where 210 were budgeted.
The default heap is now half of the memory instead of 60%, and the buffers leave 80 MiB more. The minimum of 700 MiB no longer follows from that sum, so it is checked by itself. A broker then peaked at 689 MiB of 700, in one run (`cases/limits/all-budgets-fill-smallest-container`, and
`MemoryBudgetsTest#busyJvmFitsIntoTheContainerBesideTheDefaultHeapAndAllBuffers`). It ran without a cgroup, which would also count the kernel's socket buffers.

**Cost.** Below 8 GiB of memory, the default heap is up to a sixth smaller. Below 1 GiB, so are the limits on stored state.

## The smallest heap

A heap of 256 MiB survived the case, but one of 128 MiB was exhausted, once even before the buffers filled. In so small a heap, ZGC gives each array above 512 KiB pages of 2 MiB. Heap dumps showed four causes:

- About a dozen budgets each kept a floor of 4 to 12 MiB, beside half of the free heap.
- One producer's spans took an array of 19 MB, which is copied when it grows.
- The broker read [its peers' row groups](small-broker-reads-large-row-groups.md) of 16 MiB.
- HTTP polls prefetched records between two checks of their budget.

**Fix.** Below 256 MiB, the buffers share a quarter of the free heap. Their floors, the record buffers and the limit on spans are a quarter of what they were, and HTTP consumers prefetch a sixteenth. Larger heaps are unchanged.

**Tests.** `SmallHeapTest`, and `cases/limits/all-budgets-fill-smallest-heap`. No broker exited in five runs of the case, of which one had these values in a prototype. In the two runs that were measured, the live data peaked at 74 and 80 MiB.

**Cost.** Such a broker refuses or delays large requests sooner. A broker of 128 MiB keeps about 130,000 spans instead of 520,000. An upgrade drops the oldest ones above that, and their retries get `STALE_SEQUENCE`.

**Still open.** The case also requires a record to be accepted within 120 s after the load. That failed in two of four runs, on a machine with a load average of 150 to 270, and `/healthz` did not answer either.
Thread dumps show the HTTP loop allocating, in a heap whose allocations stall, while it reads abandoned requests. The case therefore remains a `run` script.

**Failed attempts.** With G1 instead of ZGC, the heap was exhausted too, and `HeapMonitor` measures only ZGC. Smaller buffers alone survived the load, but not the next row group.
With fewer spans as well, the prefetched records ended the broker. Refusing such a heap would stop brokers that run with it now.

## A limit

A broker must hold the state that exists already. If it joins or restarts with a heap that is smaller than that state, no admission can help.
