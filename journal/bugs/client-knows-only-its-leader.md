# A client did not outlive its bootstrap broker

**Found by** an independent model tester (case `reports/06`, and a second tester for the I/O threads).

**How it showed.** A producer whose only bootstrap broker led its topic timed out after that broker was killed. With several I/O
threads, a consumer returned empty batches for good, although its client had seen every address.

**Cause.** A client learned only the addresses in the responses that it happened to get, and routes name only leaders. Each
I/O thread also kept addresses of its own.

**Fix.** `BrokerDiscovery` requests the cluster status within 125 ms of the cluster's first answer, and every 30 s. All threads share the
addresses. A client whose only known broker fails before that first status still depends on its bootstrap list.

**Test.** `BootstrapFailureTest` and `AdminTest.allLoopsOfAClientShareTheLearnedAddresses`.

**Cost.** One request per client every 30 s, which its broker answers from memory.
