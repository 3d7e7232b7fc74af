# HTTP clients that kept reading were closed as stalled

**Found by** an independent model tester: `interfaces/05` and `interfaces/06`.

**How it showed.** A response that took over 60 s was cut off. Of the responses to 40 readers of 1 MB records, 25 were complete and 1,013 cut off.

**Cause.** Nothing observed the progress of a write. The idle timeout fired during it, and the budget for responses evicted the oldest one, which was nearest to its end.

**Fix.** `WriteProgressHandler` sits next to the socket, below TLS, and reports every accepted part. That restarts the idle timeout, as does the start of a response. Only a response without progress for 3 s is evicted.
If active ones fill the budget, a GET or a worker's poll gets `OVERLOADED`, and a stream is closed between two events. A large response to a request with an effect still evicts the least recently active one.

Uploads keep their rule, by which the least recently active one loses. They are read before their token is checked, so a caller without one could otherwise hold the budget by sending slowly.

**Tests.** `HttpServerTest`: `downloadInProgressIsNotEvictedByAnotherRequest` and `downloadInProgressOutlastsTheIdleTimeout`.

**Cost.** A stalled reader holds its memory for 3 s. A refused poll has read its records for nothing.
