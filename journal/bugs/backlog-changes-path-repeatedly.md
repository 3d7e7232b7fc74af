# A client with a backlog changed its path every second or two

**Found by** an independent model tester, on real processes with nine brokers.

**How it showed.** With fsyncs of 400 ms, 40% of a burst of 55 MB timed out, which release 0.3.0 stores in 7 s. Under a produce quota, clients stored as little as 11% of it, and nothing for up to 50 s.

**Cause.** A new connection counts the records that it takes over as offered, so a backlog of 1 MiB moved the client to the direct path. A second later, little more had been offered, so it returned to its forwarder, and the cycle repeated.
Release 0.3.0 does that too, at little cost. Two later fixes made each change expensive: a connection with [old records](uneven-drain-after-outage.md) starts with the smallest window, and the first request of a connection is charged to the quota at once.

**Fix.** `LeaderPath` leaves the direct path only once the backlog is small too.

**Test.** `BacklogPathTest`.

**Cost.** None. The one change to the direct path can still discard a request that the quota has counted.

**Still open.** The fix is in the client, so Java clients of 0.3.0 with a backlog still store about a tenth of their quota on nine or more brokers of 0.4.0. An independent model tester showed that, and `cases/outages/old-clients-waste-produce-quota` is expected to fail.

**Failed attempt.** The broker refunded the request that a closed connection still held. The case then stored 51 KB/s of 700 KB/s, which is no better. Why the refund did not help was not examined.

**Since 0.5.0.** Release 0.5.0 refuses clients of 0.3.0, so the case is gone.
