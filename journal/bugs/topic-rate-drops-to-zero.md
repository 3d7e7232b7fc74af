# The console's rate of a topic dropped to 0 after a broker returned

An independent model tester saw it in a browser, under steady load.

**Cause.** The returning broker takes its shards back. A new coordinator has no load report for up to a second, and its moving average
then counted the time before its start as idle: 28% of the true rate after one report, and 95% only after nine.

**Fix.** `LoadEstimator` tracks the share of the average that was not observed, and the reported rate leaves it out. Until each open stream has reported, or for at most 3 s
because an idle stream reports nothing, the topic has `ratesPending`, and the console shows "unknown".

**Merges were not affected.** `Autoscaler` already merges nothing in a coordinator's first 15 s, by when the average is within 1% of the rate.
The policies still use the uncorrected average, which at worst delays a split by a few seconds.

**Test.** `ReportedRateTest`, which also covers the merges, and `ConsoleIT` for the display.

**Cost.** An idle topic's rate is unknown for 3 s after a change of coordinator. A stream whose first report comes later than that still starts from 0.

**On real processes.** Seven topics got 100 records/s each while two of three brokers were killed and restarted in turn. Before the fix, the reported rates of four
fell to 28 at each change of coordinator. After it, the rates were unknown for about a second, and otherwise between 85 and 142; the high values came directly after that second.
