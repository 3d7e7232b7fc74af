# `Producer.close` did not wait while the client was closing

**Found by** an independent model tester (case `writes/12`).

**How it showed.** After `client.closeAsync()`, `producer.close()` returned at once, with a send pending.

**Cause.** A closing client refuses the flush of `close`, and `close` ignored that refusal like a failed send.

**Fix.** After such a refusal, `close` waits until the client's send path has resolved every record.

**Test.** `FlushTest.closeWaitsForSendsWhileTheClientCloses`.

**Cost.** `close` then also waits for the client's other producers, at most for the send timeout.
