# The Python and TypeScript clients stopped after a rollback to 0.3.0

An independent model tester found this (`recheck-http/01`). It came with [http-clients-lack-identity.md](http-clients-lack-identity.md), and was never released.

**How it showed.** After one broker was upgraded and rolled back, every send failed with `UNSUPPORTED_VERSION`, and workers waited forever.

**Cause.** A client that had learned its cluster's ID sent it with each request. Release 0.3.0 refuses the parameter, and the client then avoided that broker.

**Fix.** After such a refusal, the client reads the broker's cluster ID from `GET /v1/cluster`, which any token may. If it matches, the client sends the request again without IDs. The result is not cached, because an address can pass to another cluster between two requests.

**Test.** `RollbackTest` of `test_faults.py`, for both clients.

**Cost.** Until the client restarts or the broker is upgraded, such a request takes three round trips and sends its body twice. The check and the request are not atomic, and release 0.3.0 checks no topic or group ID.
