# Two maintenance scripts both got yes from `safe-to-stop`

**Found by** an independent model tester, by reading (K36). Each script drains its broker, asks, and stops it. Each answer assumed that the other broker
keeps running, so together they stopped a majority.

**Fix.** A drain is already a durable announcement of a stop, so it serves as the lock. The registry numbers changes of mode. Its part of the report
lists the brokers that were drained before the requested ones, and the client repeats the request with them added. The later script therefore gets no until the earlier
has activated its broker and that broker has caught up. The earlier one ignores the later, so they do not block each other.

**Rejected.** A lease for each yes would break the runbook's use of the command as a test of one rack after another. Counting all drained brokers,
without an order, makes both scripts wait until they time out. Ordering by broker ID is unsafe, because the higher ID may already have its yes.

**Test.** `ConcurrentMaintenanceTest`.

**Cost and limits.** A broker that was left drained counts as stopped. Scripts that did not drain first announced nothing, and could still both get yes. The command now says no for a broker that is not drained, and `--what-if` keeps the plain query.

An independent model tester interleaved the drains of two racks, and both scripts got no. That answer stays. The registry cannot tell this from a third script
that drained only the second broker and already has its yes, so any yes could be wrong.

`ConcurrentMaintenanceTest#oneOfTwoRacksWithInterleavedDrainsIsSafeToStop` is an expected failure for that limit.
