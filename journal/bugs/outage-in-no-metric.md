# Two outages were in no metric

**Found by** an independent model tester.

**How it showed.** `rangelog_unavailable` stayed 0 while a pending deletion made the status `unavailable`. By reading, no metric
changed while the registry had no leader.

**Cause.** `BrokerMetrics` had its own list of the kinds of finding, which lacked `DELETION_PENDING`. `shards_without_coordinator`
counts only topic shards, and a group's findings come from its leader.

**Fix.** The metric has the subject `deletion`. The new `rangelog_registry_leader` sums to 0 without a leader, and the alert "Outage" uses it.

**Test.** `BrokerMetricsTest`, which compares the metric with the status for every kind of finding.

**Cost.** None.

**The same mistake elsewhere.** An independent model tester read that an [impaired broker](impaired-broker-keeps-keys.md) was in no metric either.
`rangelog_impaired` now shows it (`BrokerMetricsTest.reportsOnlyItsOwnImpairment`).
