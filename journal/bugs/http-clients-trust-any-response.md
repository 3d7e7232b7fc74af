# The Python and TypeScript clients took a proxy's response for a broker's

An independent model tester found this (`field/02`, `http/10`, `http/08`).

**How it showed.** Behind a proxy that drops `Accept`, Python returned and committed field names as records. A proxy's JSON error made a stored record `NOT_STORED`. TypeScript dropped a byte order mark from a long header name.

**Cause.** The clients used a response without checking its form, and listed the codes with an unknown outcome instead of those that store nothing. The MessagePack library decodes long strings with a `TextDecoder`.

**Fix.** One module per client decodes responses. Records in JSON, and a success without a needed field, give `UNEXPECTED_RESPONSE`. A server error with an unknown code is repeated like a missing response. Only listed codes give `NOT_STORED`. TypeScript decodes strings itself. Requiring the cluster's header on errors was rejected, because proxies drop headers too.

**Test.** `ResponseTest` of `test_faults.py`, which runs both clients.

**Cost.** A send that fails with `TIMEOUT` is now always `UNKNOWN`.
