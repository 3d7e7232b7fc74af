# Tests changed with the producer's queues and paths

| Test | Change |
|---|---|
| `SpanReportTest#recordsThatARestoreDroppedAreNotReported` | Its restore now restarts the brokers, as a real one does, instead of only resetting their connections. The assertion is unchanged. `spansSurviveANewConnectionToTheSameProcess` covers the reset, and `recordsThatARestoreDroppedAreNotReportedToANewAddress` a further restore. |
| `SpanReportTest`, all | Stricter: each send is asserted not to be refused. |
| `FakeProduceConnection` | It names its process, like a broker of wire version 6. One new test makes it ignore the spans of an outdated loss epoch, as a real leader does. |
| Random seeds | They also draw the fault `SLOW_PATH`, which changes each seed's faults. Even seeds use `ONE_LINK`. |
| `client-resends-in-send-order.patch` | No sort exists any more. It now appends records that were taken back to the end of their queue. |
| `client-timed-out-record-not-resent.patch`, `queue-time-restarts-timeout.patch`, `new-leader-process-ends-reports.patch` | They remove the same rules from the new classes, and name the same tests. |
