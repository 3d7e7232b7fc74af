# Review of the tests that release 0.3.0 changed

No test may be loosened to get a pass. This record is model-reviewed: a model that wrote none of the changes read every modification and deletion of an existing test,
checker, workload, audit schedule, case and mutation from commit `d3357f26` to **`e6bab058`**. The verdicts come from reading, unless a run is named.
New test files were read only where they replace a deleted one. No mutation, audit schedule or test with real processes was run, and the binary fixtures were not opened.

## A product bug

`TimelineRestoreTest#abandonedCursorIsMergedWithAPresentOneOnlyAfterItsResolution` failed at `a092903c` (seed 1), before finalization only. A cursor is taken after one restore, and a
backup from before that restore is then restored with earlier clocks. A consumer from that cursor skipped all 16 new records, and got no `DATA_LOST`. Each restore adds a fork with
`LOSS_POSITION`, and from `145e5bd5` on `Timeline.findForkFrom` chose that one, which lowers no position.
Commit `e6bab058` fixed the product, and the unchanged test passes.

## Weaker, and tightened

| File | What it let pass | Now |
|---|---|---|
| `GroupRestoreTest`, `TimelineRestoreTest` | Workers ignored any number of `DATA_LOST` errors, also in tests without a restore. | While it processes records, a worker may get one per restore. |
| `TimelineRestoreTest#futureStartOfAnEarlierRelease...` | Anything after the first error | The exact values |
| `LossChecker` | `CURSOR_DIVERGED` after any two incidents | One incident must be able to create a history ID, and a later one to erase it. |
| `ReadLog` | With clock steps, one report covered all later losses of its keys. | Its end is ignored only for records from before the report. |
| `ClientHost` | All simulated clients had the longer handshake timeouts of TLS. | Commit `ebc472fe` undid that. |

With these changes, `GroupRestoreTest`, `LossCheckerTest`, `LossSimulationTest` and `TimelineRestoreTest` passed. So did 29 loss seeds from 31,000,011, of which
11 had clock steps and 4 had diverged cursors.

One rule was wrong, and was corrected after those runs. `LossChecker.wasRemovedBefore` counted a record as destroyed although it had been released to the archive, so seed 38000017 failed
on a correct `DUPLICATE`. The record must still have expired, with no uninformed reader. That seed now passes.

## What stays weaker

- **`AvailabilityChecker`** (`f41dc478`) excuses a refusal of a healthy key when the span budget is exhausted. The manual documents the refusal, but it is an exception to "other ranges keep serving".
  The refusal must now be prompt, and behind a send to another key. `SavedState` and `StreamModel` have their narrower conditions too.
- **`Reader` and `SliceWorker`** (`f41dc478`) accept a documented refusal of a start by time after any clock steps above 1 s, without proof that a leader's clock was behind.
- **`RejoiningWorker`.** A group's `CURSOR_DIVERGED` is judged by the run's incidents, and with a short retention its `CURSOR_EXPIRED` always passes. For plain consumers and producers,
  `RefusalChecker` has since replaced the exemptions that the review found, and a report of loss no longer resets the checks of order and repeats.
- **`FaultKind`, `ConfigDraws` and `ReaderStyle`** have new draws, so a seed that once showed a bug now runs another schedule. Some readers have filters, and check fewer records.
- **`FormatChecker`** is new, and says that its discardable fields affect no answer. Eight can, although each leads back to the behaviour of 0.2.0:
  without `needs_current_timeline` a deposed coordinator may return an outdated timeline, and without `only_lags` an old coordinator truncates under an earlier acceptance.
  `predecessors` changes an error code, `advisories` the health, and `DiskWait`'s `disks`, `minority` and `needs_restore` the proposed command, as does the shard's `needs_restore`.
  Of the other nine, `lost_runs` and `history_id` were traced in the code, and the rest judged by their definitions. It inspects no fields of responses to clients, or of produce frames.
- **`MemoryBudgetSumTest`** became `MemoryBudgetsTest`. That sums the product's own rows, starts no JVM, no longer asserts the limit on topics, and omits the archive's 400 MiB, which by their author's estimate
  would break its bound of 80%.
- **`SmallRequestReserveTest`, `SendBudgetTest`, `HeapSharingTest` and `RetainedBodiesTest`** went with their classes. `ProduceBudgetTest` is stricter about stalled owners. It lacks the expected failure for a body of 2 MiB in a
  small heap, which can still be refused, and a waiting request is now refused instead.
- **`GroupRestoreTest#workerOfAnAbandonedHistory...`** runs only before finalization, with clocks 100 years ahead.
- **`SliceLayoutTest#leaveMovesOnly...`** allows an imbalance of 12.6% instead of 0.1%. The manual promises an eighth.
- **`RandomRestoreTest`** moves one disk between backup and restore, although any minority could move.
- **`DeliveryChecker`** bounds a group's repeats by their count, not by their identity. Plain consumers are checked as before. After a benchmark had reported violations, `b64eb458`
  made `RangelogGroupConsumer` count failed commits too. At-least-once delivery allows those repeats, but a failed commit that was stored still widens the bound.
- **Mutations.** `loss-run-damaged-shard-majority` now makes the same change as `raft-damaged-majority-needs-acceptance`, and `loss-run-rolled-back-replicas` the same as `recovery-counts-forgotten-incarnations`.

## Changed because the specified behaviour changed

| Specification | Files |
|---|---|
| [A restore is declared, and is an accepted loss](declared-restore.md) | `AbandonedHistoryTest`, `OldDiskTest`, `RestoreTest`, the broker's `TestCluster`, `RestorableCluster`, `CursorRestoreTest`, `RolledBackReplicasTest`, `FormerMachineTest`, `LineageTest`, `ReleasedFormatsIT`, `ReleasedTablesIT`, `backup_schedules.py`, and the deleted mutation `raft-restore-needs-no-later-commit`, whose code is gone and whose test remains |
| History IDs and `cluster acknowledge-loss`, in the same entry | `ForgottenForkTest`, `TopicShardTest`, `GroupShardTest`, `RetryAfterStateLossTest`, `GroupApplication`, `GroupWorker` |
| [A discarded tail may return within a reported span](../docs/reference/fault-model.md) | `DiscardedTailTest`, and that rule of `LossChecker` |
| [Archived streams need no local copy](../docs/operate/archive.md) | `Convergence`, `DiskChecker`, `SubscriptionChecker`, `Redundancy`, `ScriptedRun`, `ArchitectureTest` |
| A filter selects the records | `AnswerChecker`, `CursorChecker`, `DurabilityChecker`, `GroupChecker` |
| [A revoked key flows until the next commit](../docs/develop/consumer-groups.md) | `ConsumerGroupTest` |
| A new checkpoint store needs a reset | `CheckpointClaimTest`, and three tests of `GroupRestoreTest` |
| [`safe-to-stop` needs a drain, readiness waits, and a minority proposes no command](../docs/operate/runbook.md) | `ConcurrentMaintenanceTest`, `OperationsIT`, `RackHealthTest`, the coordinator's `AcceptedLossTest` |
| Tokens have groups and namespaces | `SecurityIT`, `SecurityOptionsTest`, and `SecureHttpIT`, which replaces the case `producer-id-and-group-not-bound-to-token` |
| The gateway's new budgets, and `valueJson` | `ClientPoolTest`, `HttpConsumerPoolTest`, `RunningWorkerMemoryTest`, `EncodingBudgetTest`, `http_client.py` |
| New format and wire versions, and the minimum of memory | `RandomCommandTest`, `ChannelTest`, `BrokerOptionsTest` |
| The console shows the time of old figures, and reports a deleted topic | `ConsoleIT` |

## As strict, or stricter

- **An expected failure became a plain test:** `CopyListTest`, `DestroyedCopiesTest`, `HttpServerTest`, `LossAfterClockJumpTest`, `MetadataRebuildTest`.
- **A check moved with its code:** from `BlockTest` to `DeliveryEncoderTest`, and the byte order mark from `TokenTableTest` to `TokenCommandTest`.
- **Only new cases, new features of a fixture, or new signatures:**
  - In audit: `pom.xml`, `cluster.py`, `workload_schedules.py`.
  - In bench: `Lane`, `RunVerifier`, `TopicLedger`, `DeliveryCheckerTest`, `GeneratorTest`, `FakeDriver`, `ScenarioRunTest`.
  - In broker: `ConnectionStateTest`, `DataPlaneFixture`, `TestDataNode`, `CopyGuardTest`, `FormationTest`, `TestBroker`, `FrameChannelTest`, `FakeBroker`, `FakeCluster`,
    `HistoryTest`, `RecoveryWaitTest`, `ReportedRateTest`, `ForwardingFixture`, `AutomaticIdExpiryTest`, `OwnSequencesTest`, `ProducerStateTest`, `SendClockJumpTest`,
    `SpanBudgetTest`, `RequestGuardTest`.
  - In cases: `README.md`.
  - In cli: `MainTest`, `HeapHeadroomTest`, `HeapMonitorTest`, `HttpOptionsTest`, `BrokerProcessIT`, `GatewayTrustTest`, `GroupIT`, `HttpDataLossIT`, `HttpIT`, `ScenarioIT`,
    `SingleBrokerIT`, `TestCluster`, `test_http_api.py`.
  - In client: `ConsumerTest`, `BatchReaderTest`, `SliceReaderTest`.
  - In connectors: `RangelogSourceIT`.
  - In consensus: `ElectionWaitTest`, `SimulatedMember`.
  - In fuzz: `ProducerStatePageFuzzTest`, `CursorFuzzTest`, `DeliveryFuzzTest`, `Samples`, `FrameFuzzTest`.
  - In gateway: `GatewayTokenTest`, `OpenApiTest`, `TestRequests`, `RecordParserTest`.
  - In protocol: `CompressedDeliveryTest`.
  - In runtime: `ClientAccountsHeapTest`, `ClientAccountsTest`, `NettyRuntimeTest`.
  - In simulator: `Simulation`, `BrokerHost`, `SimulatedCluster`, `Faults`, `History`, `Property`, `Read`, `SentRecord`, `DiskLedger`, `IncidentInjector`, `LossSimulation`,
    `LossWorkload`, `RecoveryOperator`, `ClientFrameObserver`, `ClusterListener`, `Hosts`, `ObservedCoordinator`, `ObservedDelivery`, `ShardObserver`, `StepDetector`,
    `StorageObserver`, `TopicView`, `TopicViews`, `HistoryRun`, `ScaleCommand`, `SyntheticHistory`, `SimulationScenario`, `TopicPlan`, `AutomaticWriter`, `ChurnWriter`, `Operator`,
    `OutboxWriter`, `Workload`, `SimulationTest`, `InvariantCheckerTest`, `LossCheckerTest`, `LossSimulationTest`, `GroupSessionTest`, `RunBuilder`, `StartInOutageTest`.
  - In storage: `DamageTest`, `UnreadableSectorTest`.

## Replaced reproduction scripts

Nine scripts of earlier testers restore a cluster and then wait for it to serve. That now needs `cluster restore`, so their set-up times out. Two more wait for
the health `ok` during a rack outage, which is now `degraded`, and two for `/readyz` while a shard is unavailable. A model that wrote none of the product wrote their replacements in `cases/`. They keep the original
workloads, faults and limits, run on one shared cluster library, and declare each restore.
All thirteen pass, and the nine in `restores/` showed their bugs at `ab1abc30`, with a launcher that ignored `cluster restore`. [A third model](#changes-after-6dee2cb1) has reviewed them.
These are the other differences.

| Script | Difference |
|---|---|
| `restores/suspended-consumer`, `resend-beside-running-producer`, `paused-worker`, `billing-after-later-generations` | None in what they check |
| `restores/second-restore-of-some-brokers` | Only the first, complete restore is declared. The second must still make the shards wait. |
| `restores/one-rebooted-machine` | One command must suffice. It compares the values instead of their count, and expects exactly one `DATA_LOST` per topic. |
| `restores/reset-overrides-store` | The worker polls again after `DATA_LOST`, which every consumer now gets once. |
| `restores/broker-of-abandoned-history` | Any error used to excuse missing records. `DATA_LOST` no longer does, because it would have disabled that check in every run. |
| `restores/resend-beside-idle-producer` | The idle producer is a `produce` command. A refused resend and a duplicate now fail too. |
| `known/health-ok-with-majority-in-one-rack` | It also fails if the health is `ok` during the outage. |
| `known/repair-of-small-streams-is-slow` | It expects `degraded` within the same 30 s. Any missing copy gives `under-replicated` instead. |
| `known/reboot-accepts-metadata-loss`, `two-damaged-logs-drop-topic-silently` | They wait until `/readyz` no longer says `starting`. |

## Changes after `08c1d7f9`

A second model, which wrote none of the product, read these, through `6dee2cb1`. It did not read the refreshed mutation patches.

| Change | Verdict | Reason |
|---|---|---|
| 6e1a6ca1: `WorkloadSender` accepts a refusal for lost producer state from automatic producers too. | It allows more, and matches the manual. | The old check predates the documented rule. `LostStateChecker` allows the refusal only for a retransmission that was first sent before the loss was applied, to within 2 s. `AnswerChecker` still demands an accepted loss and an expired record. |
| 18458145: `TopicRecreator` accepts `CURSOR_WRONG_TOPIC` after an accepted loss. | As strict for safety | The cursor must still be refused. The manual names both codes. |
| 18458145: `StartInOutageTest` calls `confirmTopic` instead of `resolveCursor`. | As strict for HTTP polls, which make that call | The test now pins that `resolveCursor` times out without a coordinator, which is a change of behavior. |
| 77bbb194: `ArchitectureTest` exempts `client.assembly` from the determinism rule. | As strict | Its classes came from the package that was already exempt. |
| a17cf222: `MemoryBudgetsTest` | Stricter | It keeps its rows, and adds those with an archive. |
| 437247d7: `LossChecker`, `ReadLog`, `RefusalChecker`, `AvailabilityChecker`, `SavedState`, `StreamModel` | Stricter | A report must now also cover the dropped records that its consumer had read, and each refusal needs a cause. One rule allows more: a record may expire until its loss is accepted, because retention runs until then. |
| 3bd33b51: `TimelineRestoreTest#abandonedCursor...` no longer restores twice. | As strict | `RepeatedRestoreTest` has that schedule, and expects `CURSOR_DIVERGED`. |
| 3bd33b51: `GroupRestoreTest#workerOfAnAbandonedHistory...` waits 2 s instead of 5 s. | As strict | The old worker must now end with `CURSOR_DIVERGED`, and the test also runs after the finalization. |
| 8d672646: thirteen expected failures now assert the limit that they used to expose. | Nothing that passed is weaker. | They fix no bug: each behavior is a limit that the manual states. A regression within a limit now fails. |
| 842b3600: `ReplicationBacklogTest#burstAbove...` | As strict | It reads the leader's status, instead of inferring a stall from duplicates. |
| 842b3600: `SaturatedLinkTest#checksThatPassAgain...` | It was weaker, and is strict again. | It had lost the check that the broker recovers once its link is fast. |
| `ClusterRestore.wasReadAfterwards`, for the loss of a site | Stricter | A record that was read after a restore can no longer count as dropped by it. Those runs draw no clock steps. |
| `ArchiveLossTest` waits 50 s instead of 20 s for a deletion. | As strict | Restore points now pin the objects for 30 s in that test. |
| 12b77224: `GroupChecker` | As strict | It exempts only the records that an operator has skipped. |
| `SendOrderChecker` | Stricter | Nothing may be stored after the failed record of a producer that stops on failure. Half of the automatic producers now do, so existing seeds run other schedules. |
| `IncidentInjector`, `DiskLedger` and `SiteLoss` count delayed, archived and restored blocks as surviving. | Stricter about losses | Those records may no longer be missing, and `DUPLICATE` is the right answer to their resends. |
| 09e94413, 5a2c6f80: `LaggingConsumersTest` and `DeliveryCostTest` let their consumers settle first. | Stricter | Their bandwidth limits had not applied to open sockets. The bounds are unchanged. |
| d6bfb6fb: `DestroyedCopiesTest#acceptanceOutlasts...` calls another broker than the one that it crashes. | As strict | A call whose broker fails has an unknown outcome. The assertions are unchanged. |
| `FinalizationTest`, `ProducerStateTest`, `ProduceBudgetTest`, `LossChecker.haveReadsCaughtUp` | As strict | They follow a faster refusal, a deleted method, a moved class and a paused reader. |
| `DiskChecker`, `SealChecker` and `ClusterModel` allow a damaged sole copy, a divided tile and its filler after an accepted loss. This change followed `6dee2cb1`. | It was weaker, and is reverted. | The old rules rejected a correct rebuild. The new ones do not require the divided part to be lost, and any accepted loss enables them for all streams. The checks of acknowledged records are unchanged. |

## Changes after `6dee2cb1`

A third model, which wrote none of the product, read these. It wrote the corrections that the table names.

| Change | Verdict | Reason |
|---|---|---|
| ddd86abe, 36054238: `ArchitectureTest` | Stricter | It adds the layers `server` and `kafka`, and forbids cycles between parent and child packages, with one exempt dependency. The earlier rules remain. |
| 8f3839bf: `SequenceCheckTest` no longer expects a second refusal of the later of two refused batches. | It allows more, because the behavior changed. | The old rule refused a returning producer indefinitely. Order now depends on the Kafka client, which must repeat a batch only after all earlier ones have completed. The Java client kept the order in [runs with faults](leads/untested-in-0.3.md). |
| 6e28f7b9: `MigrationTest` | Stricter | It copies 15 times as many records, through splits and a kill, with the same assertions. It does not assert that the kill precedes the end of the copy. |
| 8404e8bd: `test_monitoring.py` | As strict | Only its cluster has changed, which now has an archive. |
| `restores/suspended-consumer/verify` | It was weaker, and is strict again. | Any error excused a topic's missing records, and every consumer now gets `DATA_LOST`, so no skip could fail it. Its consumers now continue after that error. In one run, they read all 6,400 new records. |
| The other twelve `verify` scripts | As strict | Each was compared with its original. Beyond the [listed differences](#replaced-reproduction-scripts), `reboot-accepts-metadata-loss` has lost its optional broker count, and `paused-worker` and `resend-beside-idle-producer` use fewer distinct keys. |
| `MemoryBudgetsTest` | It asserts the limit on topics again. | The last topic below the limit is admitted, and the next is refused. |
| `ProduceBudgetTest` | It has the expected failure for a body of 2 MiB again. | Beside a stalled owner in a heap of 256 MiB, that body is still refused. |
| cc563fe6: `DiskChecker`, `SealChecker` and `ClusterModel` know lost tiles and damaged blocks. | One narrow allowance, and otherwise stricter | A single copy needs an accepted loss, a rebuild, and verified damage in a block that no majority held, so no acknowledged record falls under it. The end of the lost part is not bounded: only `AcceptedLossTest` checks that the blocks behind the damage survive. |
| 448a0fc8: the cases use the audit's harness. | As strict | Their verdicts, workloads and the timeouts of their checked requests are unchanged. |
| a531a3c9: `FlushDelayTest`; c0c4fb97: `PacedPageClientTest` | As strict, for a changed behavior | They pin the new pauses and the new rate with the same tolerances. A loop with 200 cheap sockets now pauses for 40 ms instead of 10 ms. |
| e7f00ba4: `Workload` draws clients that always linger. | As strict | No checker has changed. The seeds with that draw run other schedules than before. |
| `DeliveryCostTest`, `LeaderWeightControllerTest`, `RebuildChangesTest`, `BillingIT`, and the tests of the Python and TypeScript clients | As strict | They only have new cases or signatures. |
| 40e22071: two key reads of `ArchiveTest` use smaller chunks. | As strict | A flush of several chunks would otherwise serve their stream from memory. The assertions are unchanged. |
| e5180639: `CommitCycleTest` waits for the start of a linger trial. | Slightly narrower | The limits are unchanged. Its measurements now begin in a chosen phase, after the 100 ms in which no client lingers. |
| e7680fa9: `ScenarioTest` | As strict | It omits only the directory's README. |

## Changes after `d3e860f6`

A fourth model, which wrote none of the product or of these changes, read them. It did not run the changed tests.

| Change | Verdict | Reason |
|---|---|---|
| a531a3c9: `FlushDelayTest`; c0c4fb97: `PacedPageClientTest`, read a second time | As strict, for a changed behavior | Seven cases replace three, with the same tolerance of 1%. Both bounds of the rate have doubled with the rate. |
| 73f15e66: the audit kills a recorder's process group. | As strict | It does so only after the recorder has exited. The case takes its exit code directly from the schedule, and no limit or workload has changed. |
| 9e4d12ad: `BackupTest`, `SimulatedArchive.removeSetting` | Stricter | It adds a test, and other runs are unchanged. All of its brokers lack the archive, so the reported case of one such broker among three has no test. |
| 80fba57a, ead35009, b5e731a4: `BackupTest`, `HealthReportsTest`, `CatchUpSchedulerTest` | Stricter | They only add tests and assertions. |
| c9b4ea7f: tokens with a newline in the tests of three clients | Stricter | The earlier assertions remain. |
| cf369c16: `LossChecker.isReplacedByRetry` | One narrow allowance | If a record has the same position in two appearances without an incident between them, a delivery counts only for the later one, which is still checked. The rule infers from the equal positions that the earlier one was discarded, and does not compare it with its stream's closed end. Two tests bound it. |
| b41ef87a: `SendOrderChecker` includes the topic in a producer's identity. | As strict | Producer names are per topic, so the old rule compared unrelated producers. |
| b41ef87a: `DiskLoss.wasArchived` | It allows more, correctly. | Only what was archived at the time of the loss must survive the destruction of all copies. A new test rejects the loss of such a record. |
| b41ef87a: `ClusterRestore.mayAdopt`, `LossChecker.wasAdoptedAgain` | Two narrow allowances | The manual says that a restore of data directories searches the archive, so an archived record is not certain to be dropped. A reader may skip one only after two restores of one backup, with both a covering `DATA_LOST` and `CURSOR_DIVERGED`. Nothing requires that an archived record is adopted. |
| b41ef87a: `SiteLoss` restores the branch with the latest point. | As strict | It corrects the simulated operator. No seed now restores an abandoned branch. |
| `old_disk wipe 0 kill-holder` declares the wiped disk lost. | It allows a documented wait. | The schedule required progress without a command, which guarantee 5 excludes after a reboot beside a missing replica. The wait must name the wiped broker and need no `--accept-data-loss`, and every record must still be read. |
| The benchmark reports a missing record as `UNDELIVERED`, unless its successor has arrived. | As strict | Both kinds are violations, and a drain timeout now always compares the records. The loss of a key's last record is no longer named `LOST`, so `UNDELIVERED` does not exclude a loss. |
