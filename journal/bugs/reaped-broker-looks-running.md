# A killed local broker looked alive once

`MainTest.clusterDownStopsABrokerWithALongCommandLine` failed once, at a load average of 95: the broker counted as running just after `cluster down`.
The cause comes from reading, and was not reproduced. `ProcessStatus.hasExited` first asked whether the process was alive, which a zombie is, and then read
its state. If the parent reaped it in between, there was no state, and it counted as running. The method now reads the state first. No test forces that order.
