# Descriptions with ranges filled the heap

**Found by** an independent model tester: `review/03` and `interfaces/10`. Lead L18 had the same cause.

**How it showed.** 200 concurrent descriptions of 100,000 ranges halted the coordinator, and through the retries its successor. One HTTP request for a topic of 340,000 ranges ended the gateway's broker.

**Cause.** Only requests were counted. The coordinator built all responses in one task, and the gateway built a JSON tree of all ranges.

**Fix.** `ResponseThrottle` runs descriptions with ranges, seal lists and very large lookups one at a time per broker, with a pause of 60 ns per byte of the response. A request that has waited 1 s gets
`UNAVAILABLE`, which the client retries. Other responses above 64 KiB share 8 MiB. The charge is released by a timer. A bucket that refills by the clock would not
do, since building a response takes as long as the refill. The gateway writes the report in chunks (`RangeReportStream`).

For L18, a pending `Locate` is charged for its parsed positions, and a peer link no longer drops Raft messages because clients' requests and responses fill its queue.

**Tests.** `ResponseThrottleTest` and `RangeReportStreamTest`. For L18, `FrameChannelTest` and `RoutingTest#pendingLocateIsChargedForItsParsedPositions`.

**Cost.** A broker serves about 16 MB of descriptions per second. The HTTP report with ranges is chunked, ends its connection, and holds one of the two report permits until it is read.
