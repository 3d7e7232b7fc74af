# The Python and TypeScript clients reported `ARCHIVE_DAMAGED` as `NO_RESPONSE`

An independent model tester found this regression of [http-clients-trust-any-response.md](http-clients-trust-any-response.md).

**How it showed.** A consumer or worker met a damaged archived object. Its client tried all brokers for 60 s, and then blamed a proxy.

**Cause.** With a status from 500, the clients accepted only the codes that had an exception subclass.

**Fix.** Their tables also list the brokers' permanent errors with such a status. Other codes are still retried, because a proxy can send them, or another broker can succeed.

**Test.** `test_permanent_server_error_of_a_broker_keeps_its_code`.

**A regression.** An independent model tester showed that a worker then kept that error after the repair, because its session's consumer repeats it. The error now ends the session, so the next poll joins again.
The test is `test_worker_reports_archive_damage_and_then_joins_again`.

**Cost.** Each such error of a worker rebalances its group.
