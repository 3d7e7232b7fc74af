# A broker whose stderr was not read stopped its keys

**Found by** an independent model tester (case `reports/01`).

**How it showed.** With a full pipe as its log, the broker accepted no connection, kept its keys, and did not end on SIGTERM.

**Cause.** Each thread wrote its own log lines, also the one that accepts connections, the drain and the halt.

**Fix.** A broker logs through Logback's `AsyncAppender`, which never blocks. The drain and the halt wait for it for at most a second.

**Test.** `BrokerProcessIT.brokerServesAndStopsAlthoughNobodyReadsItsLog`.

**Cost.** Lines are dropped while 8,192 are queued, and a kill loses the queued ones.
