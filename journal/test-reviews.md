# Reviews of changed fault tests (model-reviewed)

## Problem

A fault test that is changed after it failed may hide a product fault. A model that wrote none of the
code read the changes to existing fault tests, checkers, models and scenarios. The verdicts come from
reading, unless a run is named. Changes that were made before a test's first commit have no diff, and
were judged from the journal and the resulting code.

No change hid a product fault. Four were weaker than they had to be.

## Weaker, and restored

| Change | What was no longer checked | Now |
|---|---|---|
| `runBitFlip` and `StorageModel`, for write-through (a1c2ab6) | A flip in a data file could lower the sync counter or damage its stream, and no run had write-through off. Once the counter was lower, the state was not checked at all, as had always been so for the log. | Without write-through, the earlier assertions hold. After a rollback, every write acknowledged at or below the recovered counter must be present. 5,000 seeds of each of the three variants pass. |
| Rack repairs count as progress of a loss's repair (b584dd4) | Justified, since a stream with a fourth copy in progress counts as unrepaired. But rack repairs could now starve missing copies unnoticed, and no test covered that order. | `missingCopiesAreRepairedBeforeRackSpread` passes, and fails with `repair-fewest-copies-first.patch`. |
| `rackSpreadReturnsWithTheRack`, 6 to 9 brokers (d9ebffb) | Five members cannot move onto four brokers, but the rest of the test still applied to six. | It runs with both sizes; 10 seeds each pass. |
| Rack faults 14 s apart instead of 2 s in `faults-mixed.json` (684909b) | The change followed a wrong guess and stayed. It removed quorum loss under overlapping rack faults. | `faults-racks.json` has the earlier spacing. One run passed: 541,922 records, none failed, longest delay 10 s. |

The stricter bit flip check was not enough. A planted bug that drops the earlier groups with a damaged
extent survived all 300 seeds, because uniform flips almost never hit the last groups' extents.
`flippedBitInLatestExtentsLosesNothingSilently` selects such bits, and catches it.

## Can write-through lose an acknowledged record to one flip and a crash?

No case was found that was safe before. The bytes that recovery cannot tell from a torn write are still
those of the last two groups; they moved from the log to the data file. `DiskFaults.canRollBack`
follows that move. A flip in an earlier extent now marks one stream as damaged, where a flip in the
same block in the log reset the whole disk. Marking the stream as damaged for the last groups too would
be wrong: an ordinary power loss of two replicas could then leave it without a majority forever.

Two limits were missing from the guarantees:

- Both designs can lose a record to one flip and a power loss of all brokers. The record is on two
  disks, the flip rolls one back before a witness has persisted its counter, and recovery hears first
  from that replica and the lagging one. This was reasoned, not reproduced. A recovery that waits briefly for the third
  reply would make it rarer, and was not built.
- Write-through rewrites the last sector of acknowledged blocks that have no copy in the log, in every
  commit. Flushes did so too, but far less often. A disk that garbles a whole sector on power loss
  is outside the fault model, and the simulated disk does not do it.

## As strict, or stricter

| Change | Reason |
|---|---|
| A barrier is attributed to a stream that committed it (f676b29) | If no stream did, the check still fails. |
| A barrier is timed from its first request (f676b29) | The client's read began before that request, and accepts a response to any retry. |
| `DiskChecker` counts copies lost to an injected fault (2bc6ca1) | Needed for disk faults. Convergence still requires three real copies. |
| `DiskChecker` allows a Delete in flight (61dec23) | Only for an unmarked copy beside a majority, and completion marks are now checked. |
| The model remembers deleted unsynced blocks, and ignores a stream that one command created and deleted (543f735) | Deliveries must still be committed, and no broker has a block of such a stream. |
| A Raft group may keep one irreplaceable member (543f735) | Four live members of five tolerate one fault, as four of four do. The other cases changed the product. |
| The workload flushes before it deletes a topic; the harness restarts after a late fsync failure | Neither concerns a promise. |
| Raft's convergence check (e0dbbee) | Every wait is bounded, and it catches more planted bugs than the original; see [raft.md](raft.md). |
| 300 instead of 500 Raft seeds per build (13a8ef5) | No seed failed; 30,000 pass. |
| Group sizes in `GroupPlannerTest` and `RandomFaultTest`; `QuorumLossIT` waits for five members (4dda63c) | The product changed. Seeds and timeouts did not, and the test now also uses a new client. |
| `permanentLossIsRepairedAndItsMetadataMemberReplaced` (d9ebffb) | The second fault grew from a broker to a rack. |
| The five scripts in [failure-cases.md](failure-cases.md) | Four now reach the schedule that they name. The released appends had exposed a product fault, which has a fix and its own test. |
| `FakeBroker` accepts commands after a deletion (da3dd3a) | So does a real broker, and the new copy is fenced. |
| `smoke.json` kills a leader (7a7929c) | It now always causes a recovery. |
| `NOT_DRAINED` instead of `LOST` (ef2d0f2); `STALE_SEQUENCE` as its own kind (24420f4) | Both still fail the run. |

## Schedules that the random campaign excludes

Not all were documented limits. [guarantees.md](../docs/reference/guarantees.md) now also states: a disk loss in a
new cluster or in one of two brokers, streams that list a dead broker, damage as a rollback, and the
missing deadline for one-way partitions.

Two exclusions remain wider than the limits, so the campaign does not test these promised cases: a
second disk loss before the first is repaired must give no wrong answer, and a rollback beside other
faults must be detected while one witness survives. `OldDiskTest` scripts cases of the latter.

## The design's rules that are easy to miss

The design marked 22 rules, and each already had a patch in `mutations/`. They were not run again here.

| Area | Patches |
|---|---|
| Replication (3) | `positions-after-sort`, `commit-notice-on-reconnect`, `acknowledged-before-fence` |
| Seals (5) | `plan-after-open-markers`, `handoff-successor-without-target`, `recovery-seals-at-segment-start`, `fenced-replica-keeps-reporting`, `metadata-overrides-markers` |
| Deduplication (5) | `exact-sequence-set`, `feed-only-committed`, `replay-only-sealed`, `blocks-carry-*`, `pending-never-exported` |
| Coverage (4) | `coverage-as-spans`, `coverage-atomic-with-table`, `open-waits-for-*`, `open-marker-confers-no-coverage` |
| Send order (1) | `reject-remainder-for-unknown-stream` |
| Delivery (3) | `fenced-replica-redirects` and `cut-off-replica-redirects`, `advance-only-*`, `barrier-only-open-intervals` |
| Old disks (1) | `confirm-disk-before-serving` |

## Second review: changes during the large campaign (model-reviewed)

Another model that wrote none of the code read every change to the simulator after 6fd419d, through
46ed25f. Only 653cb4d and 1bb1191 change the harness or a checker; the others add regression seeds. The
verdicts come from reading. No safety check, deadline value or seed was changed or removed.

| Change | Verdict |
|---|---|
| A loss stays unrepaired while an open stream has a damaged (653cb4d) or missing (1bb1191) copy | Justified. The second loss took two of three copies, and a lost majority is a stated limit. The guarantees now say that a damaged copy counts as gone. Convergence is stricter, since it now also waits for the closure. The broker counts as impaired for that much longer. |
| Flipped bits crash the process at once after a broker was destroyed (653cb4d) | Justified, but wider than the limit: it applies even if enough brokers remain that no stream would list the destroyed one. Flips under a running process are now tested only before the first destruction. |
| Only joined brokers count toward the three that must remain (1bb1191) | The count was wrong, but **the failing seeds showed a real product limit that was not documented**. With two of four registered brokers destroyed, a restarted one never confirms its disk, although its Raft groups have a majority of disks (60994, 86508). No answer is wrong, but the outage is permanent. It is now in the guarantees, and is not fixed. |
| A restarted broker that waits for a witness counts as impaired (1bb1191) | The wait was a stated limit; its consequence, up to 30 s without a quorum while only one process is down, now is too. The exemption ends at the witness timeout and needs a second impaired broker. The 5 s deadline and convergence are unchanged. It is wider than the limit, see below. |

`WitnessWaitSampler` does not check why a broker has no member status. Any broker without a process
counts as the missing witness, even one that is marked absent or has been silent for over 30 s, for which
the product must not wait. The campaign would thus miss a needless wait of up to 30 s.
`OldDiskTest#silenceThatPeersObservedCountsTowardTheTimeout` and
`#absentBrokerDoesNotDelayRestartOfWholeCluster` script these two cases. The sampler was not narrowed; it
should count only a witness that has been down for less than the witness timeout.

All three were narrowed later (e3fbc28, reviewed below). The sampler excuses a wait only until
every other broker has been down, or has run unimpaired, for the witness timeout and 5 s; it still does not
see the absent mark. A process with flipped bits keeps running after a destruction while three other brokers
are unimpaired. The loss budget again counts brokers that have not joined, since the product
[now survives that schedule](old-disk-detection.md#which-majority).

Three fixes had only a seed. Each now has a test that failed with the fixes reverted:

| Seed | Test |
|---|---|
| 22208 | `ProduceRoutingTest#brokerOverItsMemoryLimitRejectsRecordsOnceItHasNoWorkingLeader` |
| 184668 | `ReplicationTest#followerAcknowledgesAfterADelayedStartFromAnAbandonedConnection` |
| 125480 | `ReplicaSelectorTest#drainingFlagCountsOnlyForLiveBrokers` |

## Changes after 3fd3b87 (model-reviewed)

A model that wrote none of them read every later change that alters or removes an assertion, limit,
timing, workload, seed, checker or scenario. None hid a product fault. Three were weaker than needed.

| Weaker change | What was no longer checked | Now |
|---|---|---|
| `NettyRuntimeTest` connects as a peer (9a72b7a) | Only its largest frame exceeds the new client limit, but the whole class left the client path, with its accounting and eviction. | It connects as a client again. The tests of frame sizes and invalid frames run for both kinds, each at its own limit. |
| Two `RecoveryTest` cases let the third replica be down for 30 s first (0f2e47d) | The old cases were wrong: they required the closure that loses the record. But the 30 s stayed when the wait became 20 s, and no test bounded the wait for a replica that has just failed. | They use 20 s. `waitForAThirdReplicaThatHasJustFailedEndsAtTheWitnessTimeout` allows 21 s. |
| A `PartitionTest` case waits for the seal instead of its handoff call (91d3964) | That the call succeeds during the cut. | It waits for both; 20 seeds pass. |

| Change | Verdict |
|---|---|
| The third replica returns after 18 s instead of 28 s, and after 8 + 8 s instead of 10 + 10 s (63b0eaf) | Justified. Seed 7145026 failed, the product changed, and its deadline did not. Both cases follow the documented wait, and are as near to it as before. The guarantee itself is weaker than at 30 s; at 3fd3b87 the wait was 1.8 s. |
| `coverageNeverTravelsAheadOfItsEntries` reads one more page before it looks for a concurrent change (c2e3a7f) | Justified. A scan claims only the coverage of its start, which a new case checks. The assertions on coverage are unchanged. |
| Two exemptions narrowed, and two of four brokers destroyed again (e3fbc28) | Stricter: each excuses fewer schedules than before. No seed was removed. |
| `DamageTest` flips the bit in every matching file (8c221f2) | Justified, with unchanged assertions. The old test could damage only an obsolete catalog. A damaged catalog beside an intact obsolete one is not scripted; recovery reads the one that the manifest names. |
| The surge's brokers join at 105 s instead of 60 s (ea7e324) | Harder: 99,000 instead of 49,000 records/s at the join. Figures from before the change are not comparable. |
| The convergence check of groups (127f7d3) | Unchanged since its first commit. Its failures (700085 and others) were a product fault, fixed in 3ba99f5. |
| `GroupChecker` fences by record instead of by key (268c2bd) | Comparable. It now also fails a commit that began before the record was polled again, but skips covered batches of an earlier generation. The workload became harsher. |
| `keysOfADeadWorkerFlowWithinFiveSeconds` takes three phases instead of three seeds (3ba99f5) | The limit and the count of runs are unchanged. |
| `ClientFrameObserver` skips frames to and from a relay (5d713be) | Justified: they would count twice. The history checkers still see what the client received. |
| Groups draw from the workload's random generator (127f7d3) | No seed was edited, but, as after most product changes, a regression seed need not reach its original schedule. |
| `SecurityIT` sends 3 MiB instead of 200 KiB to be evicted (fdb64fc) | Justified. The old test depended on how reads were cut. Eviction is still required. |
| Longer waits before a precondition in `PartitionTest` (91d3964), `AutoscalingTest` (a034b99) and `streamRollsAtSizeLimit` (97f7c18) | Justified; the last two follow product changes that have their own cases. The deadlines are unchanged. |
| `HttpIT` kills its broker last and no longer restarts it (cf9ea8d) | The failover assertions are unchanged. That a restarted broker serves HTTP is no longer checked there. |
| The handshake limit of all addresses is 2 instead of 4 times that of one (9babd21) | Follows the product. |
| `fenceReplyTellsWhetherTheFenceCreatedTheCopy` expects no flag from a new disk (d2edafe) | Justified: a disk's first process has no earlier writes to lose. The earlier assertion now runs on a restarted broker. |
| `OperationsIT` hands its topic to broker 0 before the decommission (7db8e6c) | Justified. It establishes a precondition that the test had left to placement. |
| Two `WriteThroughTest` cases removed (bc81ed0) | Removed with the feature that they tested. |

### A failure that needed no change

`scrubRepairsBitFlipsThatNoReadFinds` failed on seed 2 while busy streams were flushed continuously.
That flush padded the file with zeros, and the test, which draws a bit from the whole file, flipped one
29 bytes before the end. All blocks were intact, and nothing reads or repairs padding. A draw from the
blocks only passed 40 seeds. It was dropped when bc81ed0 removed that flush for its cost: the original
test passes 40 seeds again. It will need that draw if its stream is ever written through.

## Changes after 4ba2e0a (model-reviewed)

A model that wrote none of them read the changes to existing tests, checkers, harnesses and mutation
patches through a5c9879. Nothing was run. No safety check, deadline value, scenario or regression seed was
changed or removed. Two changes to the audit's recorder are weaker than needed, and were not yet corrected at a5c9879.

| Weaker change | What is no longer checked | Correction |
|---|---|---|
| After `STALLED` runs, a series of long polls is abandoned after 5 s (c5df078, 8c657d1), and `maxRecords` starts at 200 instead of 100 (c5df078) | Under load the old check was wrong, since the documented end moves with each request. But the series is also abandoned after the senders have stopped. A stream or a native consumer then finishes the read, so long polls that never set `atEnd` pass. Only `test_http_api.py` requires it, without faults. | Abandon a series only while senders run, and let one reader's last read use only long polls. Restore 100. |
| The worker process is paused only after its first commit (c5df078) | The pause finds keys more often. But the wait is unbounded, so a process that never gets keys suppresses all later pauses and kills. | End the wait after 20 s. |

The passing audit run had both the final recorder and the optimizing compiler, so it does not show which
of them ended the stalls. The gateway sets `atEnd` only if a new consumer reaches its end within one
response, so a series with a small `maxRecords` may never end under load, whatever the client's speed.

| Change | Verdict |
|---|---|
| A stream keeps its end for the whole 3 minutes (8c657d1) | Restores the check that c5df078 had weakened. The native readers' check is unchanged. |
| Workers stall by time, and only with records (8c657d1) | Better suited to its check: stalls by batch count had produced no refused stale commit. The 6 s are unchanged. |
| `READERS_DISAGREE` moves to `HistoryChecker`; four HTTP errors are always allowed (3119436) | As strict. The condition is the same, and no native error has the prefix `HTTP_`. |
| Two event queues, an index of streams, position bounds and cached views (c41cfe8) | As strict. Both queue heads are compared by the same total order. The bounds skip only ranges without records. Views are cached by the identity of an immutable record. |
| `SealSteps` and `StepDetector` read batched commits (4c1e066) | As strict: every entry is read. A fault at a marker's commit fires one task later, still before the leader's report is sent. |
| Two tests of brokers that predate scans, added in f235040, are removed (736343e) | Removed with that code. Scans of several pages and recovery from the state log keep their tests. No test mixes broker versions. |
| `cursorStartsOverWhenItsSourceRestartsDuringAScan` expects the table's version instead of 1 (736343e) | As strict: a summary now takes two versions, and the comparison is still exact. |
| `SwimCluster` passes a peer timeout of 500 ms (aad73cc) | It gives the earlier probe timeout of 200 ms. |
| Delays in the fake clusters (64edd57, 0845b34); packed load lists (1d9b2d4) | The defaults and expected values are unchanged. |
| Four mutation patches regenerated (736343e, 6e82705, cddb6ac) | Each plants the same fault for the same test. |
| `--time-limit` for campaigns (97e8720) | Off by default. It ends no seed that has started. |
| `ReadModeratorTest` removed (3f0b401) | Removed with the feature that it tested. |

Both weaker audit changes were then made strict again. After the senders stop, one reader must reach the
end by long polls alone, with the earlier minimum of 100 records per poll. A worker process is paused after
20 s even if it has not committed.

## Simulator changes for safety without timeouts

The verdicts are in [test-reviews-lineages.md](test-reviews-lineages.md). The three harness changes of the
[first large campaign](widened-simulation.md#the-first-large-campaign) came later, and await review.

| Test or check | Change | Why it is as strict |
|---|---|---|
| `ThirdReplicaWaitTest#coordinatorOnANewProcessNeitherRestartsNorShortensTheWait` | Replaced by three tests on the same schedule | It demanded a recovery 20 s after the leader's failure, without the leader. Now a killed follower allows no wait (2 s), and a rebooted one waits for 45 s, is named by health, and recovers within 2 s of the return or the declaration. |
| `ReplicationFailureTest#powerLossOfTheOnlyOtherHolderLosesNothing` | The paused leader is destroyed and declared lost after 40 s | It demanded a recovery from a rebooted replica alone. It still demands that the record survives on that replica alone, now within 2 s of the declaration. |
| `DiskFailureTest#oldDiskRejoinsWithoutAVoteAndLosesNothing`, now `oldDiskRejoinsAsANewMemberAndLosesNothing` | The restored broker may send Raft messages | A unanimous ballot needs its vote. It must never use its old member ID, no coordinator may start while the holder is paused, and the final quorum check is the same. |
| `InvariantCheckerTest#acceptsAStalledKeyWhileASecondBrokerWaitsForAWitness` | Replaced by one accepting and two detecting tests | The exemption for witnesses is gone. |
| `AvailabilityChecker` | A rebooted broker counts as impaired until it has run 15 s with all others | Stricter for kills, which are no longer excused. Weaker for reboots beside a missing broker, where the earlier deadline demanded the loss. |
| `DiskChecker` | A closed end needs fewer than two holders if the other listed brokers were declared lost | Only after `declare-lost`, which no earlier run had. |
| `RetentionChecker` | A cursor may be refused if an expired stream had a lost run above it | Only after an accepted loss, where records may have existed. |
| `ProducerStateChecker` | After an accepted loss, a second copy of a record whose first was deleted by retention ends the run without a failure | Weaker than promise 4, by design: producer state is rebuilt from the surviving blocks. It ended 2 of 886 seeds with several damaged disks, and campaigns count it. |
| `CommitChecker` | A closed stream counts as committed through its end | `DiskChecker` checks that end's holders at the closure, so only the previous row is new. |
| `ClusterModel.isUnobservedStream` | Commands and reports for a stream that was never observed are ignored after a topic deletion or an accepted loss | Deletions had this exemption, and now also fence. An append or a delivery on such a stream still fails. |
| `ProtocolStep.OLD_DISK_DETECTED` | Removed | A running broker no longer changes its disk ID. |
| `regression-seeds.csv` | Unchanged, but each seed now draws another scenario | As after every change of the generator. |
