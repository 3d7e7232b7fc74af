# Independent review of the tests in table.md, client.md, io.md and release.md

An independent model tester, which wrote none of the changes, compared these four lists with `git diff -M cc5502be 7dd37238`. It read the diffs, and ran neither the tests nor the mutations.

## Objections

| Test | Objection | Remedy |
|---|---|---|
| `DuckDbQueryTest#omitsTheRecordsThatAnAcceptedLossHasGivenUp`, and the test of other topics and drills | **Weaker.** The query used to choose the uploads, and the tests now write that choice themselves. `UploadListTest` checks the real list only after the two kinds of restore. No test checks that it omits an upload that an accepted loss has replaced, or one of another topic or a drill. | Add those cases to `UploadListTest`. |
| `FinalizationTest#eachFieldThatNeedsTheFinalizationIsRefusedUntilThen` | **Weaker in one respect.** It takes its fields from the option that it tests, so it passes if a field loses that option, and if the list is empty. The two earlier tests named their fields. | Assert the names of the expected fields. |
| `FinalizationTest#newBrokerCannotJoinBrokersOfRelease03` | **Weaker.** The earlier test required an error that names the version. This one also passes if the broker waits without a message. | Assert the handshake's refusal. |
| `BackupLimitTest#changedBytesBeforeTheLatestStreamsShowAtTheFirstRead` | It asserts the opposite of the expected failure, as listed, and `limits.md` states the limit. Its steps are not the same, though: it damages a second byte of each object, at offset 30. It therefore does not show that the original damage alone is reported. | Remove the second damage, or explain it. |

## Less coverage, without a weaker assertion

- Scripted simulator tests have no I/O loop by default, and only `HungLoopTest` sets one. A broker with four cores has one by default, so the scripted delay limits are checked on another configuration than that default.
- Four cases in `cases/upgrade` now start from 0.4.0. They were written for bugs beside 0.3.0, and nothing shows that they can still fail.
- Random seeds draw `repairBytesPerSecond` log-uniformly up to 2 GiB/s, so 63% of them stay in the earlier range. This is a change of workload, although the first line of `table.md` denies any.

## Each listed change

| List | Tests | Verdict |
|---|---|---|
| table | `PendingSequencesTest`, `SequenceBitmapTest`, `ProducerNamespaceTest` | As strict. Only signatures changed. |
| table | `DeduplicationTest#blocksCarryAcknowledgedSpans` | Stricter. |
| table | `DiskFailureTest#corruptRepairSource...` | As strict. It still requires that the first fetch goes to the damaged copy. |
| table | `FormatChecker` | It exempts three new fields, each with a sound argument. |
| table | The eight mutations | They have the same faults and tests. |
| client | `SpanReportTest#recordsThatARestoreDroppedAreNotReported` | Weaker by itself: a restore from snapshots with memory restarts no broker, which is what the earlier test modeled. That hid [a bug](../bugs/loss-epoch-outlives-memory-restore.md). With `recordsThatARestoreWithMemoryDroppedAreNotReported`, the class is as strict again. |
| client | The other tests of `SpanReportTest` | Stricter. |
| client | `FakeProduceConnection` | As strict. Its check of spans is skipped only below `minReportedLossEpoch`, which one test sets. |
| client | Random seeds | They have a further fault and a further mode. |
| client | The four mutations | They remove the same rules. `client-timed-out-record-not-resent` now meets an invariant check in `KeyQueue` before the test's own checker. |
| io | The fixtures, `RunBuilder`, `ForwardedRun`, random seeds and three mutations | As strict. No assertion changed. |
| release | The deleted tests and the five deleted cases | Accepted. Each is about a release that can no longer run beside this one. |
| release | `newNameIsAppliedBeforeTheFinalization` | Stricter. |
| release | `producerIsKeptBeforeTheFinalization`, `workerGetsThePendingSkipOfItsKey`, `HandoffAnnouncementTest` | What remains is as strict. |
| release | The tests that take 0.4.0 as the previous release, and the two tests of `GroupShardTest` | As strict, apart from the points above. |
| release | `LostArchiveTest`, `EmptyTopicRebuildTest`, `StalledBackupTest`, `quota-repeats-kafka-batches` | Stricter, because they must pass. |
| release | `KafkaIT#refusesCompactionTransactionsAndConsumers` | About as strict. It matches a message instead of an exception class. |
| release | The other tests of `DuckDbQueryTest` | As strict together with `UploadListTest`. |

## Changes that the lists omit

None of them loosens a test or a checker.

- The simulator's `ReleasedClientNetwork` and `UnknownFields` are deleted. They only imitated release 0.3.0.
- The two cases `archive-query-*` pass the real list of `topic uploads` to the query, and keep their verdicts.
- `FormatChecker` and `ReleasedSchema` permit the format versions of 0.4.0, and have lost two exemptions. `FormatChecker` also exempts the replica set of a route.
- `ReleasedArchiveIT`, `ReleasedFormatsIT`, `EventCostTest` and `ProduceRequestFuzzTest` have further inputs or checks.
- `ConsoleIT` follows the console's new texts and links, and has further inputs.
- Several tests of `data-plane` and `kafka` follow changed constructors.

The changes that the other lists in this directory name were not reviewed.
