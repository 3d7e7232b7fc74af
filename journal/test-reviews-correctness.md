# Review of the tests that changed with the correctness fixes (model-reviewed)

## Problem

When a fault test fails, the system is fixed, and the test's limits, timing, workload and seed stay. A test that is itself
wrong is replaced by one as strict. An independent model, which wrote none of the changes, checked that rule against the promises at
ab1abc30. It read every change from ab1abc30 to 11bc8dd5 that removed or altered lines of an existing test, checker, simulator
fault, workload, Spin model or mutation patch, and four changed reproduction scripts. The verdicts come from reading, unless a run is named.

## Weaker, and made strict again

None of these old tests was wrong. The model proposed the corrections, and read them in 48663a33 and 11bc8dd5. It did not run those commits.

| Change | Verdict | Reason |
|---|---|---|
| `WorkloadSender` accepted every refusal at the span budget. | It was weaker, and is strict again. | A broker that refused records with an empty budget passed in every run. `AnswerChecker` now fails a run with such a refusal if all of the run's records would fit the budget. |
| `SimulationScenario` gave 30% of the existing seeds a small span budget, and 3% other writers. `AnswerChecker` allows `STALE_SEQUENCE` for a waiting send once the backlog reaches the budget. | It was weaker, and is strict again. | The exemption follows the documented memory bound, but counts the records of all topics, so one outage can disable the check in such a run. Only seeds from 20,000,000 on draw the small limits now. Lower seeds keep their workload, and their budget of 200,000 spans. |
| `OldDiskTest#replacedMemberAndRestoredMembersWaitForTheReplacement` accepts a data loss after it has started the replacement. | Its wait assertion was weaker, and is strict again. | The acceptance is a cost in availability of the fix. In a run with all witnesses removed, the wait assertion passed and only the last assertion failed. It now has two variants, which the model saw pass, and fail at the wait without witnesses: one accepts the loss first and asserts the wait again, and the other is the old test with the restored disks on new machines. |
| Two tests of `SpanReportTest` open their connections before they send. | They dropped the case of a new client, which has a test again. | Both old tests failed when they were run. `flushReportsTheLastRecordsOfEachProcess` leaves about 760 spans per broker instead of one, because its first 3,000 records are never reported. This is a cost of the restore fix, and `RowReconciliationTest` covers the lookup that fills the gaps. `coldClientReportsEverythingAfterItsFirstBurst` has the old workload, and demands one span only from sequence 3,000 on. |
| `StreamSwitchTest#clockStepPastThePromisedEndPutsNoRecordAboveIt` first steps the clocks of two peers. | It is stricter, but dropped a schedule that is back now. | The new test proves that positions jump. The old one, in which only the leader's clock steps during a seal, passed on its three seeds when it was run, and is now `stepOfOnlyTheLeadersClockPutsNoRecordAboveThePromisedEnd`. |

## As strict, or stricter

| Change | Verdict | Reason |
|---|---|---|
| `election.pml` allows a reboot that keeps the evidence of a rollback. `recovery.pml` adds a detected rollback and two planted bugs. | Both are stricter. | No transition was removed and no property changed. The model ran both with the default bounds: the searches are complete, and all 18 planted bugs are found. |
| `OldDiskTest#backupsFromBeforeTheClusterGrewDoNotLeadAlone` accepts a loss in one of its four variants. | It is as strict about data, and records a cost. | That variant now needs an operator. It demands the refusal without the flag and still demands the acknowledged name. The other three need no command. |
| `OldDiskTest#lostMajorityContinuesOnlyWithAcceptedDataLoss` expects two refusals. | It is stricter. | The old test demanded that the first of two missing disks be retired without the flag. |
| `ConsumerGroupTest#workersKeepTheirKeysThroughTheLossOfTheCoordinator` demands a higher generation after a power loss. | It is as strict. | An unchanged generation was never promised. The commit of the old batch and the exact next record are still demanded, and a new variant with kills demands the same generation. |
| `ConsumerGroupTest` and `GroupWorker` skip the new lease check of a store commit. | They are as strict. | The lease check would otherwise hide a missing fence. `JdbcCheckpointStoreIT` tests that check. |
| `GroupIT` expects a cursor age of 0 to 0.1 s for a worker that has caught up. | It is as strict. | The old range of up to 120 s allowed the age that named an idle worker as stuck. `GroupSessionTest` checks ages above zero. |
| `DiskSpaceTest` failed on one seed. | It is unchanged. | The repair code was changed instead. |
| `ClientFrameObserver` skips the responses to leader probes. | It is as strict. | A probe is a new frame on a connection of its own, and its response has no position. Every barrier is checked as before. |
| `LossOperator` repeats a declaration that kept the present disk. | It is as strict. | It repeats only for a destroyed broker and with the same flag, and refusals are judged as before. |
| `ClusterModel` ignores filler blocks in `DestroyedCopiesTest`, which demands that exactly one record is lost. | The test is stricter. | The old test demanded the loss of intact records. A leader never writes a block without records and markers, and no other class enables the exemption. |
| `AcceptedLossTest` demands that a forgotten copy is kept. | The old test was wrong. | It demanded the deletion of acknowledged records that had survived. |
| `ConsumerTest#earliestConsumerExpiresBeforeItsFirstRecord` replaces a test. | The old test was wrong. | It demanded a silent skip. The new one demands `CURSOR_EXPIRED` and an unchanged cursor. |
| `LostProducerStateTest`, `RequestTest` and `LineageTest` have more demands. | They are stricter. | They demand an acceptance, no route by name from a deposed coordinator, and the kind of a loss. |
| Two tests of `JdbcCheckpointStoreIT` have a claim between retries and two more variants. | They are stricter. | The old sequence omitted the claim of the next poll, which hid a bug. |
| `DeduplicationTest`, `ProducerTableTest` and `ProducerStateTest` wait for or call the trimming and expiry. | They are as strict. | Both are asynchronous now, and the expected outcomes are the same. `RowReconciliationTest` covers their triggers. |
| `SpanReportTest#producerWithGapsShowsThatItIsEstablished` reads a marker. | It is as strict. | The marker replaced the reported span in the protocol. |
| `UnloadedReplicaTest`, `RandomCommandTest` and `RaftReplicationTest` expect other constants. | They are as strict. | The size and the first unknown format versions are still exact. |
| `ReleasedFormatsIT` deletes the watermarks of earlier tests. | It is stricter. | It keeps every assertion, and adds an archive and a cluster that grows. |
| The simulated network delivers parts of frames, in smaller bursts below 1 MiB/s. | It is as strict. | Real connections report partial frames too, and no earlier test with a fixed bandwidth is below that rate. |
| Other fixtures, fakes and fuzz generators have new arguments or branches. | They are as strict. | No assertion was removed. |
| 27 mutation patches were refreshed, and three of them name a different test. | They remove the same rules. | Every patch applies. The model ran only `raft-outdated-registry-asks-all-brokers`, which its new test catches. `jdbc-commit-is-fenced` now names a test of the store, because the lease check would hide it in `BillingIT`. |
| The files in `audit/schedules` were formatted. | They are as strict. | A comparison of their syntax trees differs only in two files, for an unused import and a docstring. |

## Reproduction scripts

| Change | Verdict | Reason |
|---|---|---|
| `core1/04` accepts a yes from `safe-to-stop` if the backlog is in a closed stream. | The old script was wrong, and the new one is as strict. | The promise is availability, not three copies. In that state the script kills the leader, and demands a send and a read of the exact record count. The check of health is unchanged. |
| `known/K04` accepts a refusal to start. | The old script was wrong, and the new one is as strict. | Its description allowed that outcome. Every founder must exit with an error that names `XDG_STATE_HOME`. |
| `known/K25` passes on the `end` of each response. | It is stricter. | Its description foresaw that field, and it now demands exactly 100 records. |
| `reads/09` asks which broker leads each range. | The old set-up was wrong, and the new one is as strict. | The set-up relied on the wrong append times that the fix removes. The fault and the check are unchanged. |

## Later changes

A second independent model read the tests that changed after 11bc8dd5, and ran nothing.

| Change | Verdict |
|---|---|
| `ClusterClockTest#earlierOfTwoClocksCounts` was replaced. | The old test was not wrong. Its protection against a fast local clock was traded for that against a slow peer. |
| `GroupRestoreTest` resets a store that predates its first claim, and `CheckpointClaimTest` expects the cluster's cursor. | Both old expectations contradicted a promise. The first test is weaker, and the second stricter. |
| One test of `UnreadableSectorTest` was replaced by `TransientReadErrorTest`. | The new tests are stricter about loss, but inject only transient errors. |

It also named three defects by reading, which are open. `BlockReader`'s timeout stays long after a long hang. `GapSampler` does not count
partitioned brokers once they are marked down, so it can trim a gapless producer. `CopyGuard` admits a copy whose frames are 2 s apart if
the original is idle.

`ReleasedFormatsIT` failed once, with 31 of 100 new records counted as duplicates. The brokers' logs showed three recoveries just after the start,
and a resent record is documented to count so. That run ended before its read, and 32 later restarts with a read did not repeat it. The test now
allows that count, and reads all records after each send. An independent model found the old assertion wrong. It found the replacement as strict only if the test also reads
all records after the restart and before the next send, since that send would otherwise store lost records again. The test has that read.

## Changes after c0a99cd7

An independent model compared the tests at b7cdff43 with those at c0a99cd7. It ran the old versions of five test classes on the new code, and its own corrections.
The other verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| `RandomRestoreTest` | Brokers stop gracefully before the backup. | Weaker. Only the move of killed brokers to new machines before the restore was wrong. Corrected: a second test restores backups of killed brokers. |
| `OverloadTest` | Goodput and p99 cover a longer run. | Weaker: a bad period could be averaged out, and the old test still passes. Corrected: the old p99 check is back, and the first period may miss 90% by one block per leader. |
| `SingleBrokerIT` | A lowered limit triggers the deletion. | The old test raced with a legal roll (C6), but the new one is weaker. Corrected: appends alone must also expire a cursor. |
| `ProducerTest` | The window test uses a named producer. | Weaker. Corrected: an automatic producer must reach the same limit once its window has grown. |
| `GroupRestoreTest`, restores | Four tests use new machines. | One needs them for equal IDs. Three were right, and lost a case. Corrected: they run both ways. |
| `OldDiskTest` | Reboots and new machines need an acceptance. | Two tests are stricter. The third gave the flag without requiring the demand. Corrected. |
| The simulator's `Reader` | A start by time may be refused after a clock step. | Weaker than needed. Corrected: only the refusal that names the clocks, after forward steps of over 1 s. It still does not check that a majority was ahead. |
| `AnswerChecker` | It allows the refusal for lost producer state. | Needed for B4, but too wide. Corrected: only for named producers. |
| `LossChecker`, skips | A later copy of a record excuses a skip. | Wider than its journal says. Corrected: a restore must have dropped that copy. |
| Loss runs, `DUPLICATE` | It is allowed for a destroyed record until health is `ok`. | Weaker than U9. Corrected: only until the last acceptance returns. |
| Loss runs, other allowances | Default span limit, unsynced appends, 3 s after the backups. | Justified. A broker that stops less than 3 s after the others' backups is not tested. |
| `LossDemandChecker` | Lost producer state justifies a demand. | The old rule was wrong, and the rest is stricter. Any pending operation of the topic is enough, whichever stream it needs. |
| `LostProducerStateTest`, `ProducerStateLossTest` | The new producer states its first use. | The old request cannot be told from a forbidden retry (B4). Both are stricter. |
| `WrongClockTest`; `GroupRestoreTest`, stores | They demand refusals. | The old tests allowed wrong answers (C7, S7). Stricter. |
| `StalledRecoveryTest` | The follower's restore stays undetected. | As strict. The old set-up now rightly awaits a second broker. |
| `DiskFailureTest`, `StreamSwitchTest`, `GapSamplingTest`, `ThreadPrioritiesTest` | Set-ups or values follow the code. | As strict. |
| `election.pml`, `bin/check-model` | Two more rules; one planted bug needs two faults. | Both rules are in `RaftLog` and `GroupWitnesses`, and the property is unchanged. |
| `disableObservation` | It turns the invariant checkers off. | Only the new `MetadataRebuildTest` uses it. |
| `LineageTest`, `ReleasedFormatsIT`, `SealChecker`, `AvailabilityChecker`, the audit's random schedule | More is checked. | Stricter. |
| Eleven mutation patches, and the other tests | New context and signatures. | As strict. |

`OldDiskTest#replacedMemberAndRestoredMembersWaitForTheReplacement` failed at b7cdff43, because its set-up was wrong. The replacement lost power before it had synced the entry, so the
accepted restore destroyed every copy. Of 12 seeds, the name was lost only in the one whose disk lacked it. The test now waits 100 ms before the power loss. A second model found the same cause separately, with 40 seeds.

With the corrected checkers, 59 loss seeds and 68 other seeds passed. The corrections were not run against planted bugs.

The model also read the paths that `admin` without `consume` can reach, and found none that returns a key, value or header. The cache and disk paths both encode empty records, handoff chains are
off, a session enters that mode before it subscribes and never leaves it, and each produce frame is checked by its own type. The gateway only reports lag figures. `consume` and
`resolveCursor` are still refused, so X5 and X11 hold for the public calls. On the wire, such a token can now resolve an end, learn each record's append time and 16 bits of its key hash, and so test whether a guessed key is active.
By splitting and handing off ranges, it could narrow the hashes of later records further.

Two later changes are checked in the next section. `Reader` also allows that refusal after a step back, which leaves earlier append times ahead (seed 24000744, one broker).
`ReadAheadLimitTest` now demands that the limit doubles per timeout, where its first version let one timeout lift it.

## Changes after b338c3d7

An independent model compared the tests at 59b28ffd with those at b338c3d7. It ran its own corrections, and the other verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| `LossChecker`, skips | It excused the skips of [an open bug](bugs/discarded-records-return.md). | Weaker: those skips break B3 and C13, so the old rule was right to report them. Corrected: they fail the run, and the message names the bug. The old allowance for a delivered retry now also needs killed brokers and an erased closure. |
| `LossChecker`, stored twice | It counts distinct positions. | The old rule counted one delivery twice. As strict, because the final read rejects a repeated position. |
| `ReadLog` | A report may start at the time in its message. | Justified: the application is told that span. Skips are still judged from the cursor. |
| `LossDemandChecker` | A closed stream whose only complete copy may be silent justifies a demand. | Wider, and justified (P13): open streams and shards already count a silent broker as failed. |
| `LossSimulationTest` | Five seeds that were expected to fail are removed. | No check is lost. Their schedules have shifted, all five pass with the corrected checker, and directed tests show each cause. |
| `continue_after_lost_majority` | Three schedules accept a loss. | The old ones were wrong for a failed majority (D5, P13), but the new ones were weaker. Corrected: the flag must be demanded, `backup_before_growth` with fewer than three founders needs no command, and the load stops before its reader is polled. They still tolerate `DATA_LOST` without a missing record (W10). |
| `OldDiskTest` | It checks each command's answer, 5 s apart. | Stricter, but it lost the commands without a pause. Corrected: it runs both ways. |
| The coordinator's `AcceptedLossTest` | Running brokers are not named as lost. | The old test demanded wrong advice (P12, P13). As strict: it checks the wait, and the advice once they are down. |
| `MemoryBudgetSumTest` | The expected failure for `-Xmx` covers only spans and groups. | The old sum cannot hold beside R4, R5, U6 and U8. The new test is narrower. Not corrected: only unit tests replace the rest, and no regular test fills several budgets of one broker. |
| The simulator's `Reader` | A step back also allows the refusal of a start by time. | Needed, because earlier append times are then ahead (W11). Wider than needed, and not corrected: a step of one broker among many allows it for the rest of the run. |
| `ReadAheadLimitTest` | The limit doubles per timeout. | The old test demanded the bug. Stricter. |
| `FramePacerTest` | The limits are suppliers. | As strict. No test of this class changes a limit, and three depend on real time. |
| `ImpairedBrokerTest`, `SlowCommitTest`, `CaughtUpCursorTest`, `AbandonedHistoryTest`, `MetadataRebuildTest`, `RetryAfterStateLossTest` | More cases or assertions. | Stricter. |
| `cases/known/rebuild-stores-expired-retry` | It is removed. | `MetadataRebuildTest` replaces it, and keeps the remaining variant as an expected failure. |
| The other tests | New signatures and set-up methods, and fewer expected failures. | As strict. |

With the corrections, `two_old_disks`, `declared_while_partitioned`, and `backup_before_growth` with one and three founders each passed once. The corrections were not run against planted bugs.

## Changes after 59b28ffd

An independent model compared the tests at 2543bda2 with those at 59b28ffd. Another independent model wrote the corrections, and this one ran them. The verdicts come from reading.

| Test | Change | Verdict |
|---|---|---|
| `DestroyedCopiesTest`, the unlisted copy | The last acceptance must time out. | The old test expected success for an unapplied loss, but the new one ignored the earlier commands. Corrected: they must succeed, and every answer must name the stopped holder. |
| `SaturatedLinkTest`, producers | The other links are limited too, and there are five brokers. | The old test demanded [a bug](bugs/slow-inbound-link-keeps-keys.md), and its set-up must now impair the leader. The new one lost the case of three brokers. Corrected: it runs both sizes. |
| `LossDemandChecker` | A closed stream justifies a demand while all of its holders may be silent, even if they are a majority. | Wider, and justified (P13): no broker can tell that from their destruction. Wider than needed, and not corrected: for 15 s after a fault that is not local, every broker counts as possibly silent, as it already did for open streams and shards. |
| `GroupApplication`, `GroupHistory` | A refused start at `latest` continues from `earliest`. | Weaker, and needed for the documented refusal. It takes an accepted loss, that message and a group that has never joined. Wider than needed, and not corrected: the loss need not have hit the group's shard. A new test in `DestroyedCopiesTest` demands that start after a loss that spared the metadata. |
| `LossChecker`, `LossCheckerTest`, `OldDiskTest`, `backup_schedules.py`, `disk_schedules.py` | The corrections of the previous section. | Stricter. |
| `RecoveryWaitTest` | The expected wait has the new list of lossless brokers. | As strict: it still compares the whole message. |
| `LossDemandCheckerTest`, `GroupPlannerTest`, `HeapSharingTest`, `CheckpointClaimTest`, `TimelineTest` | New signatures or cases. | As strict: the old values and assertions remain. |
| The other tests | New cases, and set-up moved into methods. | As strict. No existing test became an expected failure. |

`DestroyedCopiesTest` and `SaturatedLinkTest` pass with the corrections. Seven new mutations of the latest fixes are each caught by a test that passes without them.
