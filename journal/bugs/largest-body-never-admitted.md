# A small heap always refused the largest HTTP bodies

**Found by** an independent model tester, whose 72 concurrent bodies of 3.6 to 4 MB all got `OVERLOADED` with a heap of 256 MiB. No release had the bug for bodies.

**How it showed.** Even a single such request on an idle broker got `OVERLOADED`, which invites a repetition that can never succeed. So did a poll with a very large cursor.

**Cause.** A body reserves 20 times its size, and a cursor in a URL 16 times its length. With that heap, the whole `StateBudget` has 60 MiB, and a token gets 45 MiB.

**Fix.** If a token's share is below the default of 90 MiB, a running request that needs more than half of it takes its memory from the heap that the other budgets leave free, up to 90 MiB for all such requests.
It evicts no idle consumer or worker.

**Tests.** `StateBudgetTest#largestBodyIsAdmittedInASmallHeapWithoutEvictingConsumers` and `#largeRequestLeavesItsTokenRoomForItsConsumerAndNeedsFreeHeap`.

**Limit.** The heap must have that room. Buffers get half of what the stored state leaves, so a body of 4 MiB needs 160 MiB free, which a heap below 256 MiB does not grant. That stays open, and `#largestBodyIsAdmittedInTheSmallestHeap` is expected to fail. An event stream and a worker hold their memory without an end, and stay within the token's share.
