# A small broker that was declared lost still set the cluster's limits

**Found by** an independent model tester, on real processes. No release had the bug.

**How it showed.** After `declare-lost` of a broker with a small heap, the cluster kept refusing topics at that broker's limit, until it was decommissioned.

**Cause.** `ClusterMemory` kept the last gossip of each broker that is down, because it may return with its state.

**Fix.** It omits a broker that is down and whose disk is declared lost.

**Test.** `ClusterMemoryTest#peerThatIsDeclaredLostLimitsNothing`.

**Cost.** The stored state can then outgrow a replacement with the same small heap, as it can outgrow any broker that joins later.
