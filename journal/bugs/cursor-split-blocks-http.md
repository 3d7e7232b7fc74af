# Splits of a large cursor blocked the whole HTTP API

Found by an independent model tester: `limits/08`.

**How it showed.** Forty splits of 65,536 intervals into 1,024 slices left `/healthz` without a response for over 30 s.

**Cause.** Each slice scanned the intervals from the start. Virtual threads are not preempted, so the splits took all carriers.

**Fix.** A split indexes the intervals once, and finds each slice by a search.

**Test.** `CursorFormatTest.splitAllocatesInProportionToItsCursor`.

**Cost.** None.
