# Tests that the release step changed

## Deleted, because they need a running broker or client of 0.3.0 or 0.2.0

| Test | Replacement |
|---|---|
| `BackedUpLossTest#backedUpRecordsAreKeptBeforeTheFinalization`, an expected failure | None. No broker runs at feature version 0.3. |
| `ClusterRestoreTest#nameIsRefusedWhileBrokersOfThePreviousReleaseRun` and the two `newNameIsAppliedOrRefused...` | `newNameIsAppliedBeforeTheFinalization`, which no longer permits a refusal |
| `RaisedRetentionTest#producerIsKeptIfTheLeadersOmitTheirIdleTimeout...`, an expected failure | Its control, as `producerIsKeptBeforeTheFinalization` |
| `MetadataHandlerTest#clusterDecidesAFeatureThatTheBrokerDoesNotKnow` | None. The Kafka listener has no gated feature. |
| The refusing half of `GroupShardTest#onlyAWorkerThatSupportsSkips...` | The other half, as `workerGetsThePendingSkipOfItsKey` |
| The client of 0.2.0 in `HandoffAnnouncementTest` | The rest of that test |
| `RollbackTest` and two tests of `FailedLineTest` in `clients/tests/test_faults.py`, and `test_producer_avoids_an_old_broker_of_another_cluster` | None |
| The cases `abandoned-request-reorders-keys-during-upgrade`, `old-clients-waste-produce-quota`, `old-leader-skips-second-restore`, `old-command-reports-damaged-restore-as-complete` and `old-worker-ignores-accepted-skip` | None |

## Changed

| Test | Change |
|---|---|
| `RollingUpgradeIT`, `KafkaUpgradeIT`, `FinalizationTest`, `LossReportTest`, `RestorableCluster`, `SourceOwnershipTest`, `RestoreCheckTest`, the upgrade seeds and four cases in `cases/upgrade` | The previous release is 0.4.0. |
| `FinalizationTest#nestedFieldThatNeedsTheFinalization...` and `occurrenceOfARestoreWaits...` | `eachFieldThatNeedsTheFinalizationIsRefusedUntilThen` finds all fields with the option by reflection. |
| `FinalizationTest#newBrokerRefusesToJoinAClusterOfFeatureVersion02` | The handshake now refuses the broker, so `newBrokerCannotJoinBrokersOfRelease03` checks that it does not join. |
| Two tests of `GroupShardTest` at feature version 0.3 | Their assertions are unchanged. The test converts each command to the form of 0.3.0, which no coordinator writes any more. |
| Expected failures of `LostArchiveTest`, `EmptyTopicRebuildTest` and `StalledBackupTest`, and the case `quota-repeats-kafka-batches` | They must pass. Their steps and assertions stay, and the first also checks the resends after the listings work again. |
| `BackupLimitTest#restoreFindsChangedBytesBeforeTheLatestStreams`, an expected failure | No fix exists. `changedBytesBeforeTheLatestStreamsShowAtTheFirstRead` has the same steps, and states the limit. |
| `KafkaIT#refusesCompactionTransactionsAndConsumers` | The description of a group fails as unsupported, instead of as an invalid request. |
| `DuckDbQueryTest` | The manual has one query, which takes the list of `topic uploads`. The tests pass that list, and `UploadListTest` checks it. The expected failure must pass. The test of the manifests' times is gone with that rule. |
