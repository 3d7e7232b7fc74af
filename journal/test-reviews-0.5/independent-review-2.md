# Independent review: planner, replica sets, delivery, pipelines and console

An independent model tester compared the tests of cc5502be with those of ec03307e. It wrote none of the changes. The review is by reading, except for the one run in objection 1.

## Objections

1. **Loosened and not listed.** ec03307e changed the planner, and also `CapacityPlacementTest#brokerThatIsSlowOnceAMinuteSaturatesLessAndLessOften`, which is new in this release. A minute counted as saturated at any backlog, and now only above 1,000 records.
   With the earlier condition, the test fails at that commit: all of the last six minutes have a backlog, and it allows two. Neither the list nor the commit's message mentions this.
2. **Weaker, and listed as such.** `SlowBrokerTest` allows twice the earlier p99 instead of 1.5 times, and the result of 1.7 times would fail the old limit. That is an outcome which users see, and not a weight. The rule for a fault test is a replacement that is as strict.
3. **Weaker, and not marked so.** Three replacements in `CapacityPlacementTest` lost a bound or got more time. The table below has the figures.
4. **Coverage lost.** `LeaderWeightControllerTest` required that repeated pauses of 2 s, and repeated bursts of 5 s, change nothing. The replacement has one slowdown of 1 s, and no pause. No replacement shows that a broker which inherits a backlog keeps its keys, except indirectly `OutageBacklogTest`.
5. **Not listed, but harmless.** `ConsoleIT` is in no list, and `FormatChecker` may also discard `Routes.Run.replica_set_id`, which is only a hint.

No checker of records, order, cursors or duplicates was loosened in the files below.

## Planner

| Test | As strict on the outcome? |
|---|---|
| `SlowBrokerTest` | No, see objection 2. The check for no further handoff is new. |
| The two tests of `SaturatedLinkTest` | Yes for the keys' leader, which the second test now checks too. The weight has a range, as the design requires. The first test no longer shows that the weight stays low until 25 s. |
| `LeaderWeightControllerTest` | Partly, see objection 4. `SaturatedLeaderTest` still has the unchanged limit of 3 s. |
| `halfSpeedBroker...` | No. The share was final after 4 s, with no handoff in the next 60 s. Now the backlog ends within 6 s, the share is read after 20 s, and 2% of the ranges may move afterwards. The list omits the times. The further 240 s without a handoff are stricter. |
| `verySlowBroker...` | No. The broker was relieved after 2 s, and is now checked after 30 s. The list omits this. The check for no recovery is the same. |
| `nothingMovesWhileEqualBrokersAreAllOverloaded` | Yes for equal brokers, and for twice as long. The old test had one broker that was worse than the others, which the design now may relieve. |
| `recoveredBroker...`, `unequalBrokers...` | They test another scenario. The old test required a rebalance within 20 s while all brokers were busy. The recovered broker now has 90 s, beside peers at 60%. |
| `continuousForcedSplits...` | Nearly. The upper bound and the times are the same, and the backlog must end. The lower bound of 4,500 is gone, so it passes if the broker loses all its keys. |
| `slowReplacements...` | No. The rate had to be from 6,000 to 9,500, and must now be below 12,000, with capacities of 1.5 times the usual one. The list does not say that the bound rose. The backlog must end, which is new. |
| `producerStateIsNotCopied...` | Yes. The time only lets the handoffs happen. |
| `LargeClusterPlacementTest#compaction...` | Yes. Only its set-up changed, and its assertions did not. |
| The deleted mutation | Its rule is gone. The two new ones were not run in this review. |

## Replica sets

| Test | As strict on the outcome? |
|---|---|
| `ReplicaSelectorTest`, three rows | Yes, and stricter. The deleted test's switch is gone, and its successor still checks the racks. |
| `LowBandwidthTest` | Yes, and longer. |
| `ScriptedRun#getOwner` | Yes. It removes a false match. |
| `RetryAfterStateLossTest` | Yes. The answers to the resends are unchanged, and at least one seed must have a leader that is no holder. |
| `GroupBatchSizeTest` | Yes. It holds the same stream on other brokers. |

## Delivery

| Test | As strict on the outcome? |
|---|---|
| `HeaderIndexTest`, `HeaderFilterFuzzTest` | Stricter: they require equality with a scan. |
| `CompressionTest` | Yes. It has the same faults, and three consumers. Its record of zstd frames ends before the final read, which has its own consumer. |
| `ConsumeConnectionTest`, `DeliveryEncoderTest`, `ChunkReaderTest`, `ForwardingFuzzTest` | Yes. No assertion was removed, and the minimum of 100 LZ4 frames stays. |
| The eight tests with `disableCompression` | Yes, their load is the old one. They no longer test the default, so none of them has a saturated link or a lagging consumer with compression. |
| The tests with `Frames.isDelivery` | Yes. |
| `ReaderStyle` | Yes. The final read now depends on the codec, and the checker compares it with what was sent. |
| `ReplicaSelectionTest#heartbeatsThatWait...` | Yes for a closed socket. Only probes are omitted, and it does not bound their count. |
| `ConsumerPathTest#consumerBacksOff...` | Yes for the backoff. It now also passes if the consumer stops trying after 20 s, which the old minimum excluded. It should end with the brokers' return and a delivery. |
| `TestClient` | Yes. It ignores only `ROUTE_HINT`. |

## Pipelines

| Test | As strict on the outcome? |
|---|---|
| `GroupShardTest`, `SliceReaderTest`, `JsonValueFuzzTest` | Yes. The only removed assertions are in the [release's list](release.md). |
| The listeners of the random seeds | Stricter. |
| `ClusterModel`, `ClientFrameObserver`, `DiskLedger` | Yes. `isPipelineRecord` is false in a seed without a pipeline, and otherwise matches only the keys of the pipeline and of its staging. The checkers of single frames do not see those records. |
| The five mutations | Yes, they remove the same rules. `planted-group-grant-before-release` also frees the keys that an outbox holds. |

## `ConsoleIT`

It is as strict. The changed texts follow the console's new wording, and are still compared exactly where they were. The order of groups has two more rows, and the links have three more cases.
The pattern for a killed broker now allows any text between the broker and the topic, and still requires both.
