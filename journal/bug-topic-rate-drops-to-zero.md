# The console's rate of a topic drops to 0 after a broker returns

**This bug is open, and has no test.** An independent model tester saw it in a browser, under steady load.

**Probable cause, by reading.** The returning broker takes its shards back, and a new coordinator's `LoadEstimator` starts at 0.

**State.** No fix was tried yet.
