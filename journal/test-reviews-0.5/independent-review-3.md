# Independent review: compressed blocks, lookups, deliveries and the planner's stability

An independent model tester compared the tests, cases, checkers and mutations of 93c1365c with those of ba7cd774. It wrote none of the changes, except those under "Corrected by the reviewer".
The review is by reading. Only `FinalizationTest` and `CapacityPlacementTest` ran. Files that only gained lines were not read in full.

No checker of records, order, cursors or duplicates was loosened.

## Objections

1. **Weaker than in 0.4.0, and listed.** `continuousForcedSplits...` and `slowReplacements...` have a lower bound again, but it is 3,000, where 0.4.0 had 4,500 and 6,000. A broker that gives up too many keys passes sooner. The upper bounds are stricter.
2. **Weaker than in 0.4.0, and listed.** Two tests of `SaturatedLinkTest` allow a weight of 50% and 25%, where 0.4.0 required 0. Both still require that the keys have left.
3. **Not listed: fewer old clients.** The last tenth of the upgrade seeds now runs a pipeline, and therefore no client of the previous release. The other seeds are unchanged.
4. **Not listed: an allowance that outlasts its event.** `Pipeline.isRefusedDuringUpgrade` excuses `UNSUPPORTED_VERSION` for the whole run, also after the finalization. A lasting refusal still fails the checker, but a passing one does not.
5. **Not listed: a diluted fault.** The hung loop of the random seeds can now be a compression loop, so the data loop and each I/O loop hang less often.
6. **Coverage lost.** Six cases, two tests of `SingleBrokerIT` and the tests on `DataPlaneFixture` now run without compression, which is not the default. `archive-replay-exhausts-direct-memory` is the one that matters, because compressed blocks change what a replay allocates.

## Corrected by the reviewer

| Test | Change |
|---|---|
| The mutation `lookup-restricts-cursor` | ed05f6eb deleted it without an entry, although its rule, code and test remain. It is restored, and was not run. |
| `FinalizationTest#eachFieldThatNeedsTheFinalizationIsRefusedUntilThen` | It failed, because two new fields were not in its list. With them, it passes. |
| `cases/placement/healthy-leader-redirects-to-slow-followers` | Its control showed the bug too, so the control now slows only one follower. The case itself is unchanged. |

## Compressed blocks

| Test | As strict as before? |
|---|---|
| `SentRecord`, `CompressionTest`, `RestoreCheckTest`, `ScopeReplayTest`, `FullDiskIT`, `TopicLoad` | Yes. The sizes are the same, and the random bytes keep the load. |
| `DataPlaneFixture`, `SingleBrokerIT`, and the cases with `--compression none` | Yes in their assertions, but see objection 6. |
| The three cases in `cases/storage`, and `restore-forgets-sizes-of-released-streams` | Yes. They differ from the testers' scripts only in their values, and one in a further assertion. That one also has `--io-threads=0`, which the list omits. |
| The four copies in `cases/known`, `release-blocks-hide-lost-records`, and `find_in_log` | Yes. They flip as many bits. In a page, that damages all of its records, and not one. |
| `ClusterModel`, `DiskLedger` | Yes. They read the same records, from either kind of block. |
| `BlockFuzzTest`, `TailCacheTest`, `Operator` | Stricter. |

## Deliveries

| Test | As strict as before? |
|---|---|
| `ConsumerTest#filterReachesTheBroker...` | Yes for what remains. The client's own filter is gone with its test, and only brokers of 0.2 needed it. |
| `DeliveryEncoderTest`, `DeliveryCheckerTest`, `FlushDelayTest` | Yes. No assertion was removed. |
| The benchmark's `DeliveryChecker` and `RunVerifier` | Yes. Without a gap, the skipped search has nothing to find. |
| `fleet-json.json`, `fleet-steps.json` | They are no tests. Figures from before the change had generators with half as many consumer threads. |

## Planner

| Test | As strict as before? |
|---|---|
| `SlowBrokerTest`, `brokerThatIsSlowOnceAMinute...` | Stricter than at 93c1365c, with the limit and the condition that the second review asked for. |
| `halfSpeedBroker...`, `verySlowBroker...` | Stricter than at 93c1365c. Each has 2 s more than in 0.4.0, for the detection. |
| `continuousForcedSplits...`, `slowReplacements...` | Stricter than at 93c1365c, but see objection 1. |
| The three tests of pauses, bursts and inherited backlogs | Yes. The pauses and the bursts have the durations of 0.4.0. A pause is modeled as its backlog, without a gap in the reports. |
| `SaturatedLinkTest` | Stricter than at 93c1365c, except that its first check is one second later. See also objection 2. |
| `FakeBroker`, `FakeCluster`, and the mutation | Yes. |
| `SLOW_CPU` in the random seeds | Half of these faults no longer slow the core, and half last longer. That is another distribution, and it is listed. |

## Others

| Test | As strict as before? |
|---|---|
| `ConsumerPathTest#consumerBacksOff...`, `ReusedAddressTest`, `UploadListTest`, `FinalizationTest#newBroker...`, `old-broker-advises-loss-of-healthy-majority` | Stricter. |
| `BackupLimitTest` | Yes. Each of the two damaged bytes has a test of its own. |
| `RequestGuardTest`, `QuotaTest`, `MetadataHandlerTest`, `BrokerFuzzTest`, `SimulationTest`, `TestClient`, `TestBroker`, `UncheckedCluster` (not listed) | Yes. They follow signatures, or add cases. |
| The mutations `planted-outbox-*`, `recovery-is-announced`, `broker-refuses-foreign-client` and `lookup-skips-no-run` | Yes. They remove the same rules. They were not run. |
| `scale-up.json` (not listed) | It is no test. Kafka's settings and the cores changed, so its earlier figures are not comparable. |
| `CongestedBrokerTest`, and the case `unfinalized-brokers-exchange-consumers` | They were deleted with their mechanism, which no release had. No test now requires that consumers recover from a congested broker within 12 s. |
