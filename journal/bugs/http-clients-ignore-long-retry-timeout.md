# Python and TypeScript sends failed after 65 s, whatever their retry timeout was

An independent model tester found this.

**How it showed.** With a retry timeout of 600 s and an outage of 110 s, a send failed with `TIMEOUT` after 68 s, and later records of its key were stored.

**Cause.** The clients took every response with `failures` as final, because a repeat could once reorder a key. The fourth attempt is the first that outlasts the gateway's own timeout, and so gets such a response.

**Fix.** Each request now stores a prefix of each key's lines, so the clients repeat a batch while any of its lines has a temporary failure. A line keeps the first result that says it is stored, and an unknown outcome stays unknown.

**Tests.** `FailedLineTest`, for both clients.

**Cost.** A batch with an unavailable key delays its producer's later batches for the whole retry timeout, instead of at most 70 s.

**Two regressions.** An independent model tester broke the first version twice. A broker of 0.3.0 stores no prefix, so a repeat reordered keys. Its failures are final [if a repeat could do that](http-retry-reorders-key.md#gateways-of-030), and the clients recognize it by the missing `topicId`.
A throttled token's repeats never ended, because each request's whole duration counted as the quota's delay. Up to 30 s of a request with failures now count toward the timeout. `FailedLineTest` covers both.

## A session without a response kept its keys

Another independent model tester read that a worker which joins again after one lost response leaves its earlier session to its timeout, although that broker is reachable. The worker now leaves it in the background. The test is `SessionTest`.
