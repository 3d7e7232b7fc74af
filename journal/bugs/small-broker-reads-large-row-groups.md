# A small broker ran out of heap on its peers' row groups

**Found by** a model fixer, in a heap dump of `cases/limits/all-budgets-fill-smallest-heap`.

**How it showed.** A broker of 128 MiB held a row group of 16 MiB, and its decoded records, where it had budgeted row groups of 1 MiB.

**Cause.** Each broker cut row groups to a 128th of its own heap, but any broker may serve them, and a reader of all keys holds a whole one.

**Fix.** An upload uses the row groups of the smallest heap in the cluster (`ClusterMemory`, `ArchiveRuntime.sizes`).

**Test.** `ClusterMemoryTest#uploadsHaveRowGroupsThatTheSmallestPeerCanRead`, and the case above.

**Cost and limit.** With a broker below 2 GiB of heap, all brokers write smaller row groups. The format and the objects' size are the same.
Objects from before a smaller broker joined keep their row groups, and that broker needs about 48 MiB of free heap to read one of 16 MiB.
`ArchiveSourceTest#readOfTheRowGroupsOfALargerBrokerStaysWithinTheBudget` is expected to fail: one read returns 16 MiB, where its loop has a budget of 2.5 MiB. It does not exhaust a heap.
