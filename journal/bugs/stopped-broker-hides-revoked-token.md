# One stopped broker hid a revoked token from the Python and TypeScript clients

An independent model tester found this (`recheck-http/05`). It came with [http-clients-trust-revoked-broker.md](http-clients-trust-revoked-broker.md), and was never released.

**How it showed.** With one of three brokers down, a worker whose token was revoked iterated forever, without an error.

**Cause.** A refusal counted only once three or all URLs had given it. At its deadline, the call raised `UnavailableError`, which a worker's iteration repeats.

**Fix.** If every other URL gives no response, the access refusals of a majority end the call at once, and a single one ends it at the deadline, as `AccessError`.

**Test.** `test_stopped_broker_does_not_hide_the_refusal_of_the_majority` and `test_refusal_of_the_only_responding_broker_counts_at_the_deadline` of `test_faults.py`.

**Cost.** A worker fails if a misconfigured broker is the only one that responds for a whole `retry_timeout`.
