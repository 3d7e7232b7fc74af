# Two impaired brokers mark a healthy one as impaired

**This bug is open.** An independent model tester found it. `cases/reports/two-faulty-checkers-blame-healthy-broker` shows it, and is expected to fail.

**How it shows.** The certificates of brokers 0 and 1 of six expired. Health also named broker 2. Half of the brokers then counted as impaired,
so none drained, and sends failed.

**Cause.** The [connection checks](bug-impaired-broker-keeps-keys.md) introduced the false verdict. A broker's checkers are its two predecessors by ID, and
`ImpairmentDetector` counts the reports of checkers that are impaired themselves.

**State.** By reading, ignoring those reports would also clear broker 1, so the checkers must be selected anew. That was not tried yet.
