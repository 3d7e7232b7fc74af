# `cluster down` stopped nothing and exited with 0

**Found by** an independent model tester (case `reports/05`).

**How it showed.** Brokers whose command lines exceeded 4,096 bytes kept running, and lost their `pid` files.

**Cause.** `ProcessHandle.Info.arguments()` is empty for such a process, so its marker argument was not found.

**Fix.** `LocalBrokerProcess` searches `commandLine()`, which has the start of the line. The marker is the first argument.

**Test.** `MainTest.clusterDownStopsABrokerWithALongCommandLine`.

**Cost.** None.
