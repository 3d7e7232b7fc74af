# A broker's catch-up halted its sources

**Found by** an independent model tester: `stress/05`.

**How it showed.** A broker returned with 600 incomplete streams of one large record each. Both other brokers ran out of direct memory.

**Cause.** Every stream sent its request in the same tick, because the repair budget was spent only on responses. The source read and queued every response.

**Fix.** Both ends have a bound. `TransferWindow` allows eight requests per source that are outstanding or not yet durable, and recoveries have
a window of their own. A stream that waits for a silent source turns to the other. `TransferScheduler` starts a source's reads and producer state
pages only while few responses are unsent, per connection and in total.

One window for all sources was rejected: requests to a dead source would hold its slots for 2 s at a time.

**Tests.** `MemoryLimitTest`: `repairOfManyStreamsKeepsFewRequestsInFlight` and `sourceReadsNoBlocksForAPeerThatDoesNotRead`.

**Cost.** A broker copies at most eight reads from one source per round trip and fsync.
