# An allowed stop returns keys to a broker with an old tokens file

**Found by** an independent model tester, as the case `reports/stop-returns-keys-to-impaired-broker`.

**How it shows.** One of three brokers was impaired by its tokens file. `safe-to-stop` allowed the stop of another. The stale broker then led
a new topic, and all sends with the new token failed.

**Cause.** `ImpairmentDetector.hasOtherTokensMajority` counts only live brokers, and `safe-to-stop` leaves impairments out.

**Fix.** `safe-to-stop` counts each impaired broker as stopped, in the same way as [a broker that was drained earlier](two-scripts-safe-to-stop.md).

**Test.** `ImpairedBrokerTest.stopMustNotRelyOnAnImpairedBroker`.

**Cost.** While half of the brokers are impaired, the answer is usually no, even for one of them. If a broker crashes instead, two brokers with
different tokens are left, and nothing tells which file is the right one.
