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
