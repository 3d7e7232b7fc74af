# Added brokers that lacked the source's store blocked the restored records

**Found by** an independent model tester.

**How it showed.** A cluster was restored from one store, and brokers were added later without its mount. A consumer stopped for good at the first stream whose three readers were all new, and the health alternated between `ok` and `degraded`.

**Cause.** The choice of readers knew only whether a broker's own store works, and was the same in each lookup. Any other broker's check cleared the error.

**Fix.** `SourceReaders` remembers each broker whose read from a source has failed. Lookups avoid it, and the health names it, until its own check of that stream passes. The runbook now mentions the source's mount.

**Test.** `RestoreCheckTest#brokersThatLackTheSourceAreNamedAndServeNoRestoredStream` fails without the fix.

**Cost.** One check per failing broker and shard every 5 s.

**What remains.** A broker is named only after its first failed read, and a new coordinator starts without that knowledge. `safe-to-stop` approves the stop of the last broker that can read a source.
`RestoreCheckTest#stopOfTheLastBrokersThatCanReadTheSourceIsRefused` shows that approval, and is expected to fail.
