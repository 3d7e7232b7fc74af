# No outage alert fired while all brokers waited for their cluster

**Found by** an independent model tester, on real processes.

**How it showed.** All brokers restarted on empty data directories, as after a power loss when their volumes are not mounted. Nothing was served, and no critical alert fired, against MA5.

**Cause.** A broker that has joined no cluster exports none of the three series of `RangelogOutage`, and its `up` is 1.

**Fix.** `RangelogOutage` also fires if brokers are scraped and none exports `rangelog_registry_leader`. `RangelogBrokerDown` also fires for one that exports no mode.

**Test.** Two groups in `packaging/tests/alert_tests.yml`, which both fail with the earlier rules. The tester's script passes with a real Prometheus.

**Cost.** A new cluster raises `RangelogOutage` until `cluster init`.
