# Reviews of the tests that release 0.4.0 changed

Independent model testers, who wrote none of the changes, read each changed test and checker, and compared it with its earlier version. They ran two of the three replaced cases, and only read the rest.

## Replaced cases

`declare-lost --accept-data-loss` now exits with 3 while further disks are awaited, so three scripts that expected 0 from each command were replaced. The review found them as strict.

| Tester's script | Replacement |
|---|---|
| `interfaces/13` | `cases/known/data-lost-after-commit`, which uses only one range |
| `groups/13` | `cases/restores/generation-after-accepted-loss` |
| `groups/14` | `cases/restores/billing-passes-accepted-loss` |

`http/10` now passes even without its fix, because its proxy fails a producer's first request, which has become an empty one. `ResponseTest` of `test_faults.py` covers that bug instead. `records/02` passes without reading its resends.

## Stricter or equal

- `FormatChecker` lost the 20 exemptions of 0.2.0. `LossChecker` requires a report for each reader that had received a destroyed record.
- The benchmark permits a group's repeat only for a record whose commit was refused. A start by time may be refused for a slow clock only during a clock step.
- `RackHealthTest` had required a decommission that the manual refuses, and now requires the refusal.
- The tests that end a rollback of all disks use `cluster restore` instead of `declare-lost`. Those of a lost closed stream expect its second `DATA_LOST` exactly.
- The client tests that lose a first response now lose the first one with records.

## Weaker, or narrower

- For a while, `SiteLoss.readRecords` failed only after 60 s without progress, because seeds 41100389 and 42510067 read steadily past that limit, from row groups of about five records. The review found that weaker, so the total limit is back, and those seeds are open.
- `SequenceCheckTest` lost its test of an immediate repeat with a plain producer ID. After the review, `IdempotenceTest.repeatedBatchOfAPlainIdIsAcceptedAtOnce` replaces it. One window of `ProduceHandlerTest` is an hour instead of the redirect period.
- `LossDemandChecker` excuses a refusal for "unknown streams" if another broker is down or has ever lost data. `RandomFaultTest`'s operator may pass the flag after an earlier disk fault.
- `AcceptedDataLossIT` accepts one or two reports, because the order of a truncation and a recovery decides that. After the review, it forbids two equal reports, and an exit code 0 from the first command.
  A trial that also forbade code 3 from the last command failed on six brokers: that command named the restarted broker 0 as awaited, and its repetition succeeded.
- `PacedUploadTest` replaces three tests on real sockets, and so omits the listener's wiring. Each of its tests fails if its rule is removed.
- The simulator's upgrades now start at feature version 0.3. `ReleasedFormatsIT` and the scripted restores still cover 0.2.
- CI runs only the cases of `cases/quick-cases`. `workload-on-two-cores` is not among them. It no longer counts every failure as expected, and on a machine with a load above 100 it ended with a failed assertion on its recorder's exit code or the count of forwarded frames, which is not diagnosed.

## Not yet reviewed

- `LossDemandChecker` allows the refusal for "unknown streams" for the only founder of a cluster.
- `test_producer_avoids_an_old_broker_of_another_cluster` replaces a test that required clients to avoid every older broker. The fake consumer of `StateBudgetTest` has a cursor.

## Not yet tightened

`AvailabilityChecker` still excuses a refusal for exhausted spans, and `RejoiningWorker` any `CURSOR_EXPIRED` with a short retention. `CommitCycleTest` still starts in a chosen phase, and one test of `HttpServerTest` still depends on real time.
The five allowances of `LossChecker` and `RefusalChecker` that a tester showed to excuse real defects are still there, and `ClusterRestore.mayAdopt` is wider than the new rule for restores.

# The second batch

Five independent model testers compared the tests that the commits after `88cb9830` changed. They read them, and ran only some of the cases. This section outdates "Not yet reviewed" and the five allowances above.

## Replaced cases

| Tester's script | Replacement in `cases` | Review |
|---|---|---|
| `backup/Q07` | `backup/billing-repeats-resent-charges` | **Weaker.** Its charges now have an `event-id`, without which they are still billed twice. |
| `contracts/07`, `contracts/08` | `contracts/archive-query-repeats-records-after-restore`, `archive-query-fails-on-one-binary-value` | They fill in the new query's topic ID. |
| `upgrade/Q04` | `upgrade/week-ends-refusal-after-unfinalized-restore`, `week-ends-refusal-after-restore-of-0-2` | Stricter |
| `upgrade/Q10` | `upgrade/old-broker-advises-loss-of-healthy-majority` | The same assertions with 0.3.0, since no broker runs beside 0.2.0 any more |
| `upgrade/02` | `upgrade/restore-locks-out-old-consumers` | It uses a client of 0.3.0, and **no longer tests its bug.** Consumers of 0.2.0 are still refused after a restore. |
| `upgrade/06` | `upgrade/old-worker-ignores-accepted-skip` | It forms its cluster without brokers of 0.2.0. |
| `upgrade/04` | `upgrade/readded-pods-stay-decommissioned` | Only the documented procedure changed. |

## Stricter or equal

- `LossChecker` and `RefusalChecker` lost the five allowances, and `mayAdopt`. `LossDemandChecker` now excuses "unknown streams" only while a shard may be silent.
- The earlier changes of `RevocationTest`, `loss_schedules.py` and `billing-after-later-generations` are as strict as at `1071f3f4`.
- Several cases of the HTTP clients had been deleted in favor of tests with mocks. The review found that weaker, and they are back as `verify` scripts, which CI does not run.

## Weaker, or narrower

- `TilingChecker` and `DiskChecker` each gained an allowance, for seeds 9100075, 9100104 and 7500015. The review found both too wide, and they were narrowed. A third one, in `RefusalChecker`, was withdrawn.
- `FormatChecker` lets release 0.3.0 discard one more field, the idle timeout in a lookup's reply.
- One expectation of `TimeSelectionTest` is reversed: after a corrected fast clock, such an `--at` now drops the later points.
- The scripted restores no longer run at feature version 0.2, so none creates its forks.
- `TokenCommandTest` no longer demands a rename, and covers no kill between its two writes.
- `MetadataRebuildTest.topicWithManyLostRunsKeepsItsLaterRecords` has one more handoff in its set-up. A changed schedule had put a record on three brokers that the test then destroyed. Its assertions are the same.

A later review found `MetadataRebuildTest` and the replacements of `contracts/08` and `upgrade/06` as strict, and the narrowed checkers stricter. The narrower `DiskChecker` has no negative test.
The replacement of `contracts/07` makes a narrower claim, because it pauses around the restore's time. `known/K03` starts this release on data of 0.1.0 without `--offline-upgrade`, so its set-up now fails, and it has no replacement yet.

# The third batch

Three independent model testers read the changed tests of `2f7a52a3..2ad4dadb`, and ran none of them. "I" is the reviewer.
`RecoveredKeyTest` has since got its old input back, as a further test.

## The core

It covers f0474ae4, 11d2f160, de759e6a, 4d43c608, 62ca985a, b8a4ab8b, ed1d4f73, 0f136ada, 2da010ea, 55489577, 33d5b211, 8658328d, d8399cec, 7d715edc and ad604718,
and the mutations that dd78f864 refreshed. I read the diffs, and ran no JUnit test or mutation. **No checker is weaker. Four tests or cases have lost some coverage, marked "narrower".**

| Test | Commit | Verdict |
|---|---|---|
| `cases/seeds/retry-refused-after-restart-of-all-brokers/run`, deleted | f0474ae4 | Narrower: the fix has no test on real processes now, which cases/README.md allows. The deleted script passes at HEAD. |
| `RetryAfterStateLossTest` | f0474ae4 | Stronger. An expected failure must now pass with the same body, and a new test checks that an older retry is still refused. |
| `ClusterLoad`, `ScaleCluster`, `ScaleRun`, `SimulatedHardware`, `TopicLoad` | 11d2f160 | Unchanged for existing runs: the divisor defaults to 1, and values keep their 12 bytes. |
| `RecoveredKeyTest#recoveredKeyIsNotShed` | de759e6a | Narrower: its first record grew from 1 to 40 KB, so that it is still shed, and the assertions are the same. No test now shows that a key with a *retained* probe recovers. The new test checks only `BUFFER_FULL`. |
| `ProduceBudgetTest#bodyOfTwoMebibytesIsAdmitted…`, deleted | 4d43c608 | Narrower: it was expected to fail, and required admission at once. `stalled-uploads-refuse-other-tokens/verify` accepts five refusals per request, and counts no `OVERLOADED`. The first refusal remains by design. |
| `FramePacerTest#firstLargeFrame…`, deleted | 4d43c608 | Not weaker. It was expected to fail, and `PacedUploadTest` now checks the same on a connection. |
| `ClientAccountsHeapTest` | 4d43c608 | Stronger: an expected failure must now pass. |
| `GroupShardTest`, `DiskSpacePolicyTest`, `TestRequests`, `limits_cluster.py` | 4d43c608 | Only signatures changed. |
| `run_soak.py` | 4d43c608 | Not weaker, and its load is higher. It no longer rejoins the long-lived group `permanent` in each cycle. It is new in this range. |
| `mutations/client-unavailable-interval-share.patch` | 4d43c608 | The same mutation. |
| `full-btrfs-halts-brokers`, `run` to `verify` | b8a4ab8b | Stronger: two further restarts. It never checks that the disk stays full, though. In my similar script, one fill left 8 to 38 MB free, and sends still succeeded. |
| `MappedMemoryTest` | b8a4ab8b | Its two tests moved to `PersistentMemoryTest` with the same assertions. |
| `ConsumerLimitTest` | ed1d4f73 | Not weaker: a helper was extracted, and an expected failure added. |
| `MemoryBudgetsTest` | 0f136ada | Not weaker. It reads the heap's percentage from the options file, and has two more checks. |
| `all-budgets-fill-together/verify` | 0f136ada | Stronger: it also checks the peak against `MaxRAM`. |
| `HeapBudgetTest` | 2da010ea | Not weaker. It must now pass, and repeats after `UNAVAILABLE` as clients do. Its retry delays are fixed and differ, so it cannot show a livelock. |
| `new-coordinator-still-moves-keys`, `run` to `verify` | 55489577 | Stronger, with the same text. |
| `ForcedHandoffTest#laterHandoffLeaves…` | d8399cec | Narrower: the source is now itself the target of a recent handoff, which is the harder case. The case without that is no longer tested. |
| `ProducerNamespaceTest#version2WaitsForTheFinalization`, deleted | 7d715edc | Not weaker, given that no broker runs below `FeatureVersion.PREVIOUS`, which is 0.3. I did not run that refusal. |
| `ChannelTest` | 7d715edc | Only a signature changed. |
| `ReadLog`, `RejoiningWorker`, `MemoryCheckpointStore` | ad604718 | Stronger: `RefusalChecker` now also judges `CURSOR_EXPIRED` of groups with a store, which it skipped. |
| Three mutations | dd78f864 | The same mutations in a new context. |

The other test changes of these commits, including all of 62ca985a, 33d5b211 and 8658328d, only add lines.

## Clients

Model-written. I read the hunks that remove or replace lines, and ran none of these tests. No checker was weakened. One expected failure was deleted in favour of a weaker case.

| Commit | Test | Verdict |
|---|---|---|
| 4d43c608 | `ProduceBudgetTest.bodyOfTwoMebibytesIsAdmittedBesideAStalledOwnerInASmallHeap` is deleted | **Weaker, and disclosed.** It was an expected failure that required admission at once. Its replacement, `cases/limits/stalled-uploads-refuse-other-tokens/verify`, allows six attempts. The journal says that the first request is still refused. |
| cdb40578 | `IdempotenceTest`: 11 spans instead of 6 | Justified by the five declarations, and still an exact count. |
| cdb40578 | `IdempotenceTest.nativeSequencesAreAStoredFormat` has a new value | The stored format has changed for producers without exact retries. That is safe only because no release had the earlier one. |
| cdb40578 | `FakeCluster` replaces the reported spans instead of adding to them | Not weaker. It now matches the real contract. |
| cdb40578 | `FingerprintOverlapTest` loses `@ExpectedToFail` | Stronger. |
| cdb40578 | `SequenceLookupTest`, two mutations | Adapted to the new method and lines. Each mutation has the same effect. |
| ddcf1004 | `test_faults.py`, `run-call.ts` | Not weaker. The defaults are unchanged, and only the call `reload` uses `caFile`. |
| ddcf1004 | `pods.py`, `test_containers.py` | Not weaker. The set-up has moved, and the assertions are the same. |
| 47cddcd1 | `QuotaTest`: the token `unlimited` gets `consume` and `cluster-admin` | Not weaker. The limited token is unchanged. |
| 47cddcd1 | `RequestGuardTest` | Only a new constructor argument. |
| 47cddcd1 | `ConsoleIT` expects a link instead of the hint `http-urls` | Stronger for the new behaviour. It no longer checks the hint. |
| cdb40578, ddcf1004, 47cddcd1 | Four cases are renamed from `run` to `verify` | Stronger. Their contents are identical. |
| 44807986, 1412c66e, 997724ba, 06922c1a, 33edefc3, 77319398, b638af71 | Their tests | Only additions. |

`ConsumerLimitTest` and `RecoveredKeyTest` have changed lines too, but belong to other commits, and I did not review them.

## Losses and restores

A model that wrote none of them read the diffs. It ran none of these tests. Files that only gained tests are omitted.

**Weaker.**

| Test or checker | Change | Verdict |
|---|---|---|
| `FinalRestore` (29a564be) | It requires a record only if its *last* acknowledgement precedes the point. | Slightly weaker than at e8ce9fac. A record that was stored long before, and got `DUPLICATE` after the point, is no longer required. Only a later `APPENDED` should excuse it. |
| `IncidentInjector`, `DiskLedger` (e11d37cd) | `erasedEnds` also has the closures of deleted copies. | It excuses more, with a valid argument. The lowest end of any deleted copy counts, even if the backup's metadata or the archive still has that closure. |
| `RecoveredKeyTest` | The first record is now 40 times as large, so that it cannot remain as a probe. | The old input has no test. It follows the changed behavior of de759e6a. |

**Not weaker.**

| Test or checker | Verdict |
|---|---|
| `Simulation`, `LossSimulation`, `ArchiveFaults` | Stronger: runs end in a restore. `Simulation` skips it after any damage to a named upload, so restores with damage stay untested there. |
| `SiteLoss` | Stronger: it also requires the reported age. It now selects the branch nearest to the loss, which is equally strict. |
| `ReadLog`, `RejoiningWorker`, `MemoryCheckpointStore` | Stronger: the expiry of a stored cursor is now checked. |
| `ObservedCoordinator` | It delegates three more methods. |
| `ClusterLoad`, `ScaleCluster`, `ScaleRun`, `SimulatedHardware`, `TopicLoad` | The defaults are unchanged. |
| `TailCopyDriverTest` | Rewritten for the new field `needsRepair`, with as many cases. |
| `DamagedOpenStreamTest` | Stronger: it expects fewer lost records. |
| `BackedUpLossTest`, `RebuildFromArchiveTest`, `RestoreCheckTest`, `UncheckedCluster` | Extracted methods and more cases. `handOff` still waits for 2 s. |
| `SourceOwnershipTest` | It ignores the keys under `owners/`, which an owner now writes on purpose. |
| `BackupChainTest` | The expected failure became narrower, and `CompetingClusterTest` covers the fixed part. |
| `TimeSelectionTest`, `ClientAccountsHeapTest`, `RetryAfterStateLossTest`, `FingerprintOverlapTest` | Expected failures must now pass. |
| `HeapBudgetTest` | The same. Its creations are now repeated after `UNAVAILABLE`, as a client does, and it still requires exactly one topic. |
| `ProduceBudgetTest`, `FramePacerTest` | Each lost an expected failure. By the journal, `OutageShedderTest` and `PacedUploadTest` replace them. The first large request is still refused, which no expected failure shows now. |
| `MappedMemoryTest` | Both tests moved to `PersistentMemoryTest`. |
| `ForgedGenerationTest`, `GroupShardTest` | An expected failure was replaced by a passing test of the shard. |
| `ProducerNamespaceTest`, `ChannelTest` | The deleted test covered the code for feature version 0.2, which 7d715edc deleted. |
| `IdempotenceTest`, Kafka's `FakeCluster`, `SequenceLookupTest` | The span counts and pinned values follow the new declarations, and stay exact. |
| `MemoryBudgetsTest`, `ConsoleIT`, `QuotaTest` | Stronger. |
| `ConsumerLimitTest`, `RequestGuardTest`, `DiskSpacePolicyTest`, `DuckDbQueryTest`, `StalledBackupTest` | Refactoring, new parameters or formatting. |

**Gaps.**

- No test runs a coordinator of this release beside real brokers of 0.3.0 and checks the backup's age (`fixoperator-01`).
- No test limits the bandwidth to the store (`fixoperator-03` and `fixoperator-04`).

## Later fixes of the produce path, at `ca1219cb`

**No.** This is from reading their diffs. I ran no JUnit test and no mutation.

| Change | Verdict |
|---|---|
| `LowBandwidthTest`, two tests of `ReplicationBacklogTest`, and `SparsePathTest` lose `@ExpectedToFail`. | Stronger. Their assertions are unchanged, and `SparsePathTest` now takes seeds. |
| `mutations/refusal-blocks-later-records.patch` follows the changed line. | Equivalent. All patches in `mutations/` still apply at ca1219cb. |
| `PacedUploadTest` moves `VirtualLoop` to its own file. | Equivalent. |
| 03945c6f makes the new `ChunkReaderTest#diskReadOfALiveConsumerDoesNotWaitForLaggingOnes` pass `isLive` itself. | Narrower than in e7f95fac, as the journal says. No test names `hasCaughtUp`. No older test is affected. |
| `SaturatedLeaderTest` and `ScopeReplayTest` each gain an expected failure. | New tests of open bugs, which are both in the known issues. |

No checker was changed.

**Gaps.**

- `SlowCommitTest#steadyLoadIsStoredOnSlowDisksAndDistantLinks` offers 100 KB/s, which is below the new minimum window, so it misses lastcore-01. No test names `ReplicationWindow`.
- No test names `RelaySelector`, `needs_relay` or `allows_relay`. `SparsePathTest` sends one record, and has no broker of 0.3.0 and no failure of the relay.
- `SlowHandshakeTest` does not cover the TLS step.
- The new test in `RefusalOrderTest` does not send a new record after the duplicate. By reading, that record is still rejected.

## Later fixes of the clients, at `ca1219cb`

This review is model-written. It covers the existing tests that these commits change. I ran no JUnit test, and did not read the new `HttpWorkerTest`, `KafkaServerTest`, `RefusedSubscriptionTest` or the additions of `b7597259` to `GatewayCallTest`.

**Verdict: one existing test became weaker. No checker changed.**

| Commit | Change | Verdict |
|---|---|---|
| `ccef573c` | `RevocationTest` writes `ca_text[:200]` instead of `"invalid"`. | **Weaker.** No test reloads a file without a certificate any more. With `certificates.length === 0` disabled in a copy of `agents.ts`, the class passes, and it fails with the old input. Keep both inputs. |
| `b7597259` | `JsonBodyTest`: two expected failures now pass, and a larger one is added. | Stronger. |
| `afe90eda` | `QuotaTest` limits all its scenarios to 1,000 producer IDs. `RangelogSourceIT` is only formatted. | No assertion changed. |
| `1970bdd8` | It replaces a test of `GatewayCallTest` that, by its message, passed without the fix. | Not weaker. |
| `5fefe94b` | `CursorEnumeratorTest` adds a failing supplier, and still requires the reconnection. | Stronger. |

Gaps in the new tests, by reading:

- No test imports the client inside an `atexit` handler, which is the only purpose of the initial value of `_has_run_callbacks` (find 02).
- The test of an early handler does not load `multiprocessing.util` after the handler's registration (find 01).
- The throttled replies arrive at once, so no test shows that the time beyond 30 s is still excluded.

## Later fixes of the backup, at `ca1219cb`

A model that wrote none of the product read the changes. It ran no simulation, and did not rerun the seeds that the commits name.

| Commit | Verdict | Reason |
|---|---|---|
| ee8d2075 | **Weaker, with a reason, but wider than that reason.** | `SiteLoss` lets the reported age be too low by twice `maxClockSkewNanos`, which is up to 2 s. The reason is real: `BackupAge` compares a new coordinator's wall clock with its predecessor's, and `known-issues.md` names wrong clocks. But the allowance applies to every run with faults (three of four), also if no coordinator has changed. Points are 3 s apart, so an age that is too low by part of one interval can now pass. Runs without faults and `FinalRestore` have no allowance. It should apply only after a change of coordinator. The new scripted test only adds a check. |
| 7fde4b7a | **Slightly weaker, justified.** | If the archive has several branches, the final restore now names the running cluster's branch, which it finds from the key of the next point. It therefore no longer checks that the times in the command's error lead an operator to the right branch. Seed 38700014 shows that they do not after a backward clock step, and an operator cannot watch the store's writes after a site loss. The check of the records is unchanged. It also replaces the put listener of `ArchiveFaults`, so a rewritten object would stay unreadable; that can only cause a false failure. |
| 3392bbc4 | **Stronger.** | A late `DUPLICATE` no longer exempts a record from the final restore's check. A record without any `APPENDED` counts from its first acknowledgement. If an incident dropped it, and its resend was stored with a lost response and then got `DUPLICATE`, that can cause a false failure, but no false pass. |
| 5943b097 | **Not weaker in substance.** | More records count as archived. That removes excuses for a missing record in two places, and accepts `DUPLICATE` for such a record, which is the correct answer. `mayHaveErased` still allows a second copy after an expiry. `isArchived` only tests for a manifest, as before. |
| afe90eda, 1970bdd8 | **Neutral over the range.** | The second removes the first's `commitThatRacesWithAStopReportsTheReasonOfTheStop`, and adds the same race with `PERMISSION_DENIED`. A commit that races with a topic's deletion is no longer tested. The first also limits `QuotaTest` to 1,000 producer IDs for a new expected failure. |
| e7f95fac | **Stronger.** | Four expected failures become regular tests, one of them with several seeds. Two new tests are expected to fail, and replace no passing one. |
| 79d84697, 6247bb8f, b7597259 | **Not weaker.** | They only add lines under simulator/. Only their line counts were checked. |

No other commit of the range changes simulator/.

After that review, the test of the CA reload got both inputs. The allowance of twice the clock skew in `SiteLoss` remains.

# The last batch

A model fixer wrote these replacements. The independent reviews follow below.

| Earlier test | Replacement | Difference |
|---|---|---|
| `known/K03` | `cases/known/release-blocks-hide-lost-records` | The upgraded broker gets `--offline-upgrade`. The batches, the damage, the waits and the verdict are the same. As in the original, a refused retry is allowed, and in the one run all four got status 409. |
| The listener's wiring in the three socket tests of `FramePacerTest` | `PacedListenerTest` | It uses real sockets and a loop whose timers never fire. It fails if each connection gets a pacer of its own. |
| Twice the scenario's clock skew in `SiteLoss`, in each run with faults | `CoordinatorSkew` | Stricter. Only a report after a new term has an allowance: the amount by which the new coordinator's clock is behind the fastest. Seed 45006328, which needed the old allowance, passes. |
| `BrokerOptionsTest` expects record buffers of 32 MiB in a heap of 128 MiB | It expects 8 MiB | That is the [new default](bugs/small-brokers-run-out-of-memory.md#the-smallest-heap). |
| `MemoryBudgetsTest` expects 524,288 spans in a heap of 128 MiB | It expects 131,072, and has a new row for 256 MiB | The limit is lowered on purpose. The test no longer shows that such a broker keeps the limit of release 0.3.0. |

`TailIndexTest` fails if `TailIndex.computeSmallPartBytes` ignores the budget, which is the behavior before its fix.

## Review of earlier changes and of the core

No change hides a defect. I ran none of these tests and tried no mutation.

| Test | Verdict |
|---|---|
| `FinalizationTest` | As strict. Each version moved up by one. The gated field is now `instance_id` of a join, and the former one has the opposite test. Six tests are new. |
| `WorkerRegistryTest` | As strict. The stall test keeps its inputs and both assertions, and only its set-up moved to `joinGroup`. Two tests are new. |
| `LossCheckerTest` | Stricter. The deleted test covered an allowance (`archivedEnds`, `mayAdopt`) that ee5e4d07 removed from the checker. The retention of 1,000 ns excuses nothing in the older tests, whose time stays below 50 ns. Five tests are new. |
| `DuckDbQueryTest`, b5f27fc2 | As strict. The first test keeps its objects, its order and its count of 5,000, and still reads the query from the manual. The deleted project case `trial/duckdb-query-merges-clusters` survives as the shared `trial/04`, which fills in both placeholders. |
| `DuckDbQueryTest`, later | fbc80e18 only formats. bda80601 adds manifests to the test that was expected to fail, which is fair, because real uploads have them. Two gaps are below. |
| `RecoveredKeyTest` | As strict now. de759e6a and 21ad4125 enlarged the first record of `recoveredKeyIsNotShed` to 40 KB and 270 KB. It still asserts that this record is shed, so it still reaches a route without a probe. The original input is in `recoveredKeyWhoseProbeRemainsIsNotShed`. Two gaps are below. |
| `ExtentChecksTest` | As strict. d68d3c6d keeps the 24 rounds, the delay of 2 s, the bounds of 4 to 12 and the completion of each round. d6a70322 is stricter, because it names the one damaged extent. |
| CA reload, `test_faults.py` | As strict. ccef573c had dropped the input without a certificate, and 0ae3a9af restored it. Both inputs run, and the cleanup asserts that each text was written. |
| CA reload, `RevocationTest.java` | As strict. The direct revocation still expects "is revoked". Only the new test of an intermediate CA accepts "not trusted". |
| `FakeShard`, `ClusterMemoryTest`, `ProducerTableTest` | As strict: a flag that is off by default, a helper's parameter, and a new field. |
| `QuotaTest`, `ConsumerLimitTest` | Stricter: each lost an `@ExpectedToFail`, with the same body. |

**Gaps.**

1. `DuckDbQueryTest` writes its own manifests, with invented names and times. It would not notice a change of the brokers' layout. Its abandoned upload has no manifest, so no test has an upload that completes after its replacement.
2. No DuckDB test uses a real restore's printed time to the nanosecond. `contracts/07`'s replacement pauses around it, as the journal says.
3. `unavailableKeyIsShedDuringQuotaPauses` tests only that records are shed. The commit adds no test for the opposite guard, `keepsFailing`, that a key whose probe waits for the quota is not shed.
4. `recordsAboveAQuarterOfTheBufferDoNotFillItAgain` offers 27 MB/s to a buffer of 1 MiB, so `BUFFER_FULL` may have another cause than its bug. It may keep failing after a fix.
5. 61cd2792 deleted a case in which running clients reloaded a file with comments and a revocation. The new Python and TypeScript test starts new clients only. The reload uses the same parser, so the risk is small.

**Later commits, up to de61bd13.**

- f152a7aa closes gap 3.
- f70deb39 and its revert leave `FakeCluster` with a limit that is off by default, and restore the deleted case. `PartialHandoffTargetTest` only gains a test.
- `cases/outages/old-clients-waste-produce-quota` requires 65% of the quota, but its control stores 56% to 59%. It would keep failing after a fix. 30% separates the two.
- I did not review the changed tests of the archive, of restores, of the HTTP clients, or of 232adcd4.

## Review of the clients and limits

This review is model-written. I read these tests, and ran only those that say so.

| Commit | Test | Verdict |
|---|---|---|
| b68728e2 | `test_failure_at_a_broker_of_release_0_3_is_not_repeated` became two tests. | As strict for the order. It now uses one key and adds the outcome `UNKNOWN`. A repeat of lines with different keys is now expected, and cannot reorder a key. |
| b68728e2 | `abandoned-request-reorders-keys-during-upgrade`: `run` became `verify`. | Unchanged, but weak: it passes however many sends fail, and does not check that its trigger occurred. In my run, all 5,040 sends succeeded, where the journal reports 2,816 failures, so that run probably had no gap. |
| e38e67b3 | `JsonBodyTest.readsTheMarkersOfAnyCountOfResets` is deleted. | Acceptable. Both clients have a test with 50,000 markers. A plain HTTP caller must now omit markers by itself. |
| c9a0e357 | `handler-that-imports-client-drops-sends` and `exit-handler-slow-with-multiprocessing` are deleted. | The replacement has all three triggers. Its bound of fewer than 200 requests for 200 sends is looser than the old deadline, but fails for one request per send. It missed `fixclients-01`, which now has a test. |
| 61cd2792 | `commented-certificate-breaks-typescript-ca-file` is deleted. | **Slightly weaker.** The old case also added a comment and a revocation to the file of running clients. The new test covers only new clients. The reload uses the same parser. |
| f22638c3 | `QuotaTest` loses an `@ExpectedToFail`, and `ProducerTableTest` gets an argument. | As strict. |
| 55282025 | `ClusterMemoryTest`'s helper | As strict. |
| aa499cf3 | `BrokerOptionsTest` expects 8 MiB instead of 32, and `MemoryBudgetsTest` a quarter of the spans. | They are as exact, for limits that are really lower. The journal states that cost. |
| aa499cf3, 32e57d9d | `all-budgets-fill-smallest-heap` became `verify`, and then `run` again. | As before. An exit of the broker, which is fixed, still fails no required case. |
| 5554f16d | `FakeCluster` answers `isThrottled`. | As strict. No test has a throttled token with unavailable keys at a new listener (`fixclients-04`). |
| 0dfe57cb, 69b4581d, 8c7a49b1, 83a8f3f3, f3db9fed, c028826e | They only add tests. | |

## Review of restores and the archive

A model that wrote none of the product read these diffs of `3c996f6e..de61bd13`. It ran none of the JUnit tests.

| Commit | Change | Verdict |
|---|---|---|
| f8f4549f | `ClusterRestoreTest#secondCommandIsApplied…` became `…IsRefused…` and `#eachNameIsAppliedOnce…`. | As strict for the new contract. Both compare exact histories, in all earlier clock variants. |
| f8f4549f | `repeated-restore-after-pause-reports-new-loss` became a `verify`, and accepts a refusal that names `--repeat`. | It follows the new contract, which is weaker than RL4. It still requires no new loss, and adds a check of `--name`. Its first command has a correct clock, so it misses `fixoperator-07`. |
| f8f4549f | `RecoveryOperator.declareRestore` answers every `INVALID_ARGUMENT` with `--repeat`. | **Weaker.** It also excuses a refusal of the *first* command, which is `fixoperator-07`. It should accept a refusal only after an earlier attempt. The random runs never use `--name`. |
| f8f4549f, fa700a62 | Two mutations follow renamed code. | Equivalent. |
| 54edb442 | `S3ResponseTest` expects `StoreUnavailableException` for a timeout. | As strict. |
| 7a2d4c7a | `BackedUpLossTest` and `DamagedOpenStreamTest` extract helpers. | The assertions are unchanged. |
| edcb134d | A new test in `FormationTest` sits between an older test and its Javadoc. | Nothing is weakened, but the comment now describes the wrong test. |
| 564cbad7 | `SimulatedArchive` gains per-broker views of a source. | The default is unchanged. |
| bda80601 | `DuckDbQueryTest#omitsTheRecordsThatAnAcceptedLoss…` is no longer expected to fail, and writes manifests with chosen times. | The assertion is unchanged. The files are synthetic, so nothing shows that real uploads have that order. |
| 2bce395e, fd04bcef | `RebuildFromArchiveTest#rebuildBeforeTheNextPoint…` is seeded and must pass. | Stricter. |
| 8d61bfe8 | `SiteLoss` excuses skew only for a later coordinator. | Stricter. I did not review the replacement of K03. |
| aed2ffd5 | `TimeSelectionTest` moves the row "after both passes" to over a minute after the step, and the old input now expects an occurrence. | It follows the intended change, and covers both sides. |

a5fd0267, 77c934fd, 625960bc, 693722bb, 55cb0bac, 21e2aaaa and 87b02f0a only add tests. I did not read the test of 41f7e180.

After these reviews, `RecoveryOperator` accepts a refusal only for a repetition. On its tester's advice, the expected failure `old-clients-waste-produce-quota` demands 30% of the quota instead of 65%, because its control reaches only 56% to 59%.

## Review of the last changes to clients and checkers

This review is model-written. I read the two Java changes, and ran both cases with their controls.

| Test | Verdict | Reason |
|---|---|---|
| `AbandonedBatchTest` | As strict | The input is the same, and it still demands one exact code. That is now `NOT_LEADER_OR_FOLLOWER`, because the behavior was undone on purpose. Its timeout of 1 s cannot detect the other half of the undo, the admission timeout of 5 s under a quota. `fixclients-04` shows that, but is not in the repository. |
| `RecoveryOperator` | Stricter than de61bd13 | A refusal of a first command without a broker's restart is now a violation. The random draws are the same. It remains looser than 3c996f6e, which accepted no `INVALID_ARGUMENT`: after a timeout or a restart it accepts any, whatever its message. |
| `old-clients-waste-produce-quota/run` | Looser, and justified | The threshold falls from 65% to 30% of the quota. The case stored 7% and fails. Its control stored 57% and passes, which it could not before. A fix that reaches only 30% would pass too, although the docstring says "about their produce quota". |
| `known/release-blocks-hide-lost-records/verify` | As strict as K03 | The batches, the four flipped bits, the waits and the verdict are the same. Only `--offline-upgrade` is new. The original's set-up fails at fc0d55ca. |

In the last case, all four retries get status 409. The original gets the same four on 0.3.0, so both show only that no retry is answered wrongly.
The control stores the 100 lost records and reports 250 duplicates. Neither script would notice if its control were refused too.

K03 has no file `REPLACED` among the shared cases, so their runner still runs the original and reports an error. The replacement is not in `cases/quick-cases`.

## Review of the last changes to restores

A model that wrote none of the product read these diffs. It ran none of the JUnit tests.

| Commit | Change | Verdict |
|---|---|---|
| 9c3c946a | `RecoveryOperator` accepts a refusal only after a restart or an earlier attempt. | Stricter. |
| 9c3c946a | `ClusterRestoreTest#newNameIsAppliedOrRefusedIfTheBrokerDropsIt…` must now pass. | Stricter. The client refuses before it sends, so the interceptor matters only without the fix. No test has a leader that behaves as 0.3.0 does (`lastoperator-02`). |
| 2bce395e | `RebuildFromArchiveTest#rebuildBeforeTheNextPoint…` is seeded and must pass. | Stricter. |
| 7a2d4c7a | `BackedUpLossTest` and `DamagedOpenStreamTest` extract helpers. | The assertions are unchanged. |

232adcd4, 77c934fd, a5fd0267, 540efb7b, 49420ed8 and edcb134d delete no line of a test. Neither does 564cbad7; I did not review its change of `SimulatedArchive`.
fc0d55ca has only a journal entry and a quick case. The code that its message describes is in 9c3c946a.
