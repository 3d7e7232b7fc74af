# Brokers that restarted at each other's addresses elected no leader

**Found by** an independent model tester (case `operator/04`).

**How it showed.** After two of three brokers had exchanged their addresses, no shard had a leader, and the logs advised `declare-lost`.

**Cause.** `BrokerDirectory` used a broker's new address only while the link to its registered address was down. Another broker
answered there, and dropped the frames.

**Fix.** The directory notes which broker has last sent from each address. A registered address that another broker has taken counts like
one that is down. A copy of a data directory still cannot take the traffic of its running original.

**Test.** `FormationTest.clusterRestartsOnExchangedAddresses`.

**Cost.** None.
