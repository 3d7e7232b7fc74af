# HTTP requests to an unavailable topic made the broker refuse other tokens

**Found by** an independent model tester: `interfaces/18`. Lead L24 named the connections.

**How it showed.** While one token produced to a topic without a quorum, 36 of 38 requests of another token for a healthy topic got `OVERLOADED`.

**Cause.** A request that waited for its token's full send buffer kept its body pinned in the broker's one budget. Waiting requests could also pin all connections.

**Fix.** Once a token's requests to a topic have held their bodies for 2 s, further ones get `OVERLOADED` while those take 4 MiB (`RetainedBodies`). Each counts 32 KiB for its connection.
API requests and streams leave a thirty-second of the connections to `/healthz` and the other routes of the process. An `EventSource` gets that refusal as an event, and reconnects.

Counting a request until its response was rejected: it would refuse the healthy keys of a topic with a few unavailable ones.

**Tests.** Both limits were later replaced, the first by [one budget for produce requests](../http-capacity.md#produce-requests): `ProduceBudgetTest` and `HttpServerTest#addressAtItsConnectionLimitGetsTheLivenessCheck`.

**Cost.** During an outage, further requests of the affected token and topic are refused instead of waiting.

**What remains of L24.** HTTP refuses a cursor above 64 KiB, which the Java client accepts. An `EventSource` stops after a 503 at the limit of 768 connections from one address. Both are known from reading.
