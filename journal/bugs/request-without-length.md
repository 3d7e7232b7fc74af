# A produce request without a length got status 200

**Found by** an independent model tester (lead L13).

**How it showed.** A POST with records but without `Content-Length` was answered with `appended: 0`.

**Cause.** HTTP gives a request without `Content-Length` and `Transfer-Encoding` an empty body.

**Fix.** The produce endpoint answers it with 411. The lead's third point, a refused record just under 1 MiB, is no
defect: `ProducerHandle` admits exactly 1 MiB, and headers count with their length prefixes, as `docs/develop/java-client.md` now says.

**Test.** `test_request_without_a_length_is_refused` in `test_http_api.py`.

**Cost.** None.
