# Request heads without a token filled the heap

**Found by** an independent model tester: `interfaces/08`.

**How it showed.** About 310 connections that each sent 10,000 header lines, and no blank line, ended a secured broker.

**Cause.** A head was limited in bytes only. A short line takes 25 times its size as objects, and no budget counted heads, whether
incomplete, pipelined, or kept during an upload or a long poll.

**Fix.** A head or trailer has at most 100 lines (`BoundedHeadersFactory`). `HeadMeter` precedes the decoder and charges each
connection for its largest head so far, because the decoder keeps a buffer of that size, and for its pipelined parts. The budget is 32 KiB
per allowed connection, and the longest stalled connection loses its share. Only a connection that waits for one handler is pinned.

The limit on lines alone was not enough: 128 pipelined heads of 100 lines take 2 MB on each of 768 connections.

**Tests.** `HttpServerTest`: `limitsTheCountOfHeaders`, `incompleteHeadsLoseTheirMemoryToActiveRequests` and `pipelinedHeadsAreChargedToTheBudget`.

**Cost.** A request with more than 100 headers gets status 400.
