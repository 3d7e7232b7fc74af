# A heap of 128 MiB always refuses a large HTTP produce request

**Found by** an independent model tester, on real processes.

**How it showed.** An idle broker with `-Xmx128m` answered `OVERLOADED` to every request of 8 MiB with values of 100 bytes, against H2. With values of one byte, 2 MiB suffice.

**Cause.** It is a regression of aa499cf3, which gave the buffers of a small heap a quarter of its free part, about 25 MiB. `ProduceBudget` admits no larger request.

**Fix.** None. The earlier bug, a broker that ran out of memory, was worse, so that change stays. A status 413 for a request that can never fit would let its sender split it.

**Test.** `cases/limits/small-heap-never-admits-valid-produce/run` is expected to fail.

**Cost.** None.
