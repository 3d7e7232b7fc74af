# Tests that an independent model tester made stricter

These changes answer the [first review](independent-review-1.md). The tester wrote no product code.

| Test | Change |
|---|---|
| `FinalizationTest#eachFieldThatNeedsTheFinalizationIsRefusedUntilThen` | It names the 11 expected fields, so a field that loses its option fails it. |
| `FinalizationTest#newBrokerCannotJoinBrokersOfRelease03` | It requires the handshake's refusal, with its code and its message. |
| `UploadListTest` | Three new tests have the cases that `DuckDbQueryTest` had lost: an accepted loss, an earlier topic of the same name, and a drill. They were not run against a planted fault. |
| `BackupLimitTest#changedBytesBeforeTheLatestStreamsShowAtTheFirstRead` | It changes one byte, in the records. With only the original byte, in the middle of the object, no read fails. A second test has that byte, and requires the right record and a `DUPLICATE`. |
| `ReusedAddressTest#otherClusterRefusesTheHandshake` | It is new. The mutation `broker-refuses-foreign-client` [survived](integration.md) its earlier test, and fails this one. |
| `cases/upgrade/old-broker-advises-loss-of-healthy-majority` | It also cuts off an upgraded broker. See below. |

## Can the four upgrade cases still fail?

Their original triggers needed a running release before 0.4.0. Each case ran once on a build of 93c1365c with one planted fault.

| Case | Planted fault | Result |
|---|---|---|
| `old-broker-advises-loss-of-healthy-majority` | `DiskWaitDiagnostics` never marks a minority. | **It passed**, and only `--control` failed. It asked only the broker of 0.4.0, whose code cannot change. It now asks a broker of each release, and fails with this fault. |
| `week-ends-refusal-after-unfinalized-restore` | `GroupShard` requires an acknowledgement only from feature version 0.5. | It fails. |
| `restore-locks-out-old-consumers` | `RouteRequests` refuses to locate in a topic with a history ID. | It fails. The original fault cannot return, because a client of 0.4.0 sends a history ID. |
| `backup-age-during-upgrade` | `PointConfirmation` counts no point before the finalization. | It fails. The original fault cannot return, because a broker of 0.4.0 confirms points. |
