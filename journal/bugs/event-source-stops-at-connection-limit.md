# An EventSource stopped for good at a broker's connection limit

**Found by** a model that read the code. The broker answered 503 before it read the request, so it did not know that the client was an `EventSource`, which never reconnects after an error status (H7).

**Fix.** A connection above the limit may send the head of its request for 2 s, and gets the refusal in the form that the request needs. Such connections have a budget of their own, which is a quarter of the limit.
`Router` now turns every transient error of an event stream's route into an event.

**Test.** `HttpServerTest.eventStreamAtTheConnectionLimitGetsAFailureEvent`.

**Cost.** Up to 256 more sockets for 2 s. A connection that sends nothing gets its 503 that much later. If more than 256 wait at once, the oldest gets a 503 at once.

**Probes.** The limit of an address also refused `/healthz` and `/readyz`. A connection above the limit now serves one probe, and then closes: `HttpServerTest#addressAtItsConnectionLimitGetsTheLivenessCheck`.
