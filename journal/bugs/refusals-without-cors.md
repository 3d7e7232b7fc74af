# HTTP refusals before routing had no CORS header

**Found by** an independent model tester.

**How it showed.** A page of an allowed origin saw a network error instead of 413, 415, `MALFORMED_REQUEST` or the `OVERLOADED` of an upload.

**Cause.** Only `Router.routeRequest` added the header, and `HttpConnection` answers these itself.

**Fix.** A connection keeps the head from its arrival, and builds every refusal through the router. A refusal at the limit on connections precedes any head, so it still has none.

**Test.** `HttpServerTest#allowedOriginCanReadARefusalBeforeRouting`.

**Cost.** None.
