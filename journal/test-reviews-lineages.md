# Review of the tests that changed with lineages (model-reviewed)

## Problem

Removing timeouts from safety decisions made some fault tests wrong: they demanded service while the only good
copy could be unreachable. Their replacements must be as strict. A model that wrote none of the code read every
change from 02c387f to 880eb2b in existing fault tests, simulator checkers, audit checks, mutations and scenarios. The
verdicts come from reading, unless a run is named. The reviewer's own changes had no second review.

## Weaker, and made strict again

| Change | What was no longer checked | Now |
|---|---|---|
| `RandomFaultTest` (cluster) got an operator who declares wiped disks lost | A wipe among kills alone must still heal by itself. | The operator acts only in a round with a reboot. 150 seeds pass. |
| `OldDiskTest#rootMajorityConfirmsAfterHalfOfTheBrokersAreDestroyed` was deleted | A restart after two of four brokers are gone. | `killedMemberRejoinsTheRootMajority…` demands service in 100 ms and a root leader in 3 s. |
| `ThirdReplicaWaitTest#coordinatorOnANewProcessNeitherRestartsNorShortensTheWait` was replaced | It was the only test that a new coordinator adopts a broker's downtime, on which the repair delay still depends. Its mutation named no test. The replacements did not assert that the coordinator changed. | `HealingTest#coordinatorOnANewProcessNeitherRestartsNorShortensTheRepairDelay` has the same schedule and 2 s bound, and catches the mutation. The assertion is back. |
| `ReplicationFailureTest#powerLossOfTheOnlyOtherHolderLosesNothing` destroys the paused leader | The stale leader no longer resumed after a recovery from a restarted replica. | `killOfTheOnlyOtherHolder…` keeps the old schedule, with a kill for the power loss. |
| The simulator's producers accepted `RESOURCE_EXHAUSTED` | A refusal on healthy disks passed in every run. | `DiskChecker` fails such a run unless a disk was filled in it. |
| `DiskChecker` exempted a broker after any `declare-lost` request | This covered its new disk too, for the rest of the run. `CommitChecker` now trusts closed ends, so nothing else demanded a majority. | Only a listed disk that is replaced or destroyed is exempt. The first attempt exempted only destroyed brokers, and was wrong: in seed 1, a new coordinator closes a stream before two wiped brokers have registered again. |

## Weaker, and still so

| Change | What is not checked |
|---|---|
| `ProducerStateChecker` ends a run without a failure if, after an accepted loss, a record is stored again whose first copy has expired | This is a limit of the product, not an error of the checker: promise 4 has a window of 7 days, and the rebuild sees only retained blocks. The guarantees now state it. Such a run also skips its final checks (1 of 210 seeds). |
| `FormationTest#crashesDuringFormationLeaveOneCluster` has an operator | A wipe beside a reboot needs one, and nearly every seed has a reboot. The 15 s limit is the same. |
| `OldDiskTest#witnessMissingFromTheCachedRegistryIsAsked` became `backupsFromBeforeTheClusterGrewDoNotLeadAlone` | It restores within one boot. After a reboot, a backup that is older than the other brokers cannot be detected, as `docs/operate/lost-disks.md` says. |
| `regression-seeds.csv` | The generator changed, so these seeds no longer replay the faults for which they were kept. |

## As strict, or stricter

| Change | Why |
|---|---|
| `OldDiskTest`, the other replacements | A restored member elects nobody for 120 s instead of 25 s, with and without a reboot, and after a second restart. Service must follow within 5 s of the holder's return, or 3 s of a declaration. Two killed brokers must serve in 1.5 s. Tests of counter gossip and of a changed disk ID went with their mechanism. |
| `RecoveryTest` | Outages last 120 s instead of 18 or 19 s. Recovery takes at most 1 s after a kill, a return or a declaration, where one test allowed 21 s. Four tests restart a process where they rebooted, and the reboots have tests that demand the wait and its report. |
| `ReplicationTest` | `delayedAcknowledgementOfARestoredDiskCommitsNothing` tested a deleted mechanism. Such an acknowledgement now equals a restore just after the commit, which `OnlyCopyTest` covers. The new test forbids every acknowledgement of a restored disk. `deletedStreamStaysFenced` passed through the new lineage alone, and got a variant with a kill. |
| `FormationTest`, the rest | It only requests formation. A wiped sole seed now needs other seeds, and a new test demands that it forms nothing without them. |
| `RaftSimulation` | Without reboots, its draws and bounds are the same. Runs with reboots allow one more entry per member, for the replacement. |
| `DiskFailureTest`, old disk and corrupt snapshot | "Sends no vote" cannot hold, because a unanimous ballot needs that vote. The member must never use its old ID, and with the old disk no coordinator may start while the holder is paused. A wiped disk still must not vote. |
| `ThirdReplicaWaitTest` | Service within 2 s of a kill, a return or a declaration, instead of after 20 to 22 s. |
| `AvailabilityChecker`, `InvariantCheckerTest` | The deadlines are the same, and kills are no longer excused. A rebooted broker is excused until it has run 15 s with all others. That is coarser than the product's rule, which is per stream. |
| `CommitChecker`, `RetentionChecker`, `ClusterModel` | A closed end counts as committed, and `DiskChecker` judges it at the closure. The other exemptions need an accepted loss or a deleted topic. |
| `LossBudget`, `DiskFaults`, `FaultPlan` | They admit more faults: any loss that leaves one copy, damage to the last write, and several damaged disks. Runs with a second cluster configure the cluster ID, so only scripted tests cover that fault with default settings. |
| Relay tests in `RoutingTest`, `SecurityIT` and `PartitionTest` | `ChannelTest` and the renamed tests assert the same of forwarding. |
| `CrashConsistencyTest`, `DamageTest`, `LogStorageTest` | A new lineage is demanded wherever a new disk ID was. A salvaged state log must be absent, or whole as it once was. |
| Later limits of the new random faults | They narrow only checks that 02c387f did not have. After one accepted loss, the cluster may demand further acceptances. No address is reused while a joining broker has no cluster ID, since that broker would join the other cluster. |
| `BrokerProcessIT`, `OldDiskIT` | The first leaks 16 times as many consumers, because 16 share a socket. The second waits for one more report. Their assertions are the same. |
| Scenarios | No existing file changed. |
| The audit | Its topic starts with more ranges. No check changed. |
| Mutations | Four were deleted with disk confirmation, and six new ones remove the rules of lineages. Fourteen were run, among them all rewritten ones of recovery and Raft, and each was caught. |

## Faults that the review of the code found

| Fault | Result |
|---|---|
| An open stream whose replicas were all declared lost never recovered, and nothing named the wait. | Reproduced and fixed; `DestroyedCopiesTest`. |
| A closed stream whose last copy had a damaged block was never truncated after `--accept-data-loss`. | Reproduced and fixed. It also gives up the intact blocks after that one, so it needs an acceptance for that copy's broker. |
| A shard whose voters were all restored went back in time without a reconciliation, and reused stream IDs that other brokers held. | Traced. It now needs an accepted loss, if the restores are within one boot. After reboots it is not detected. A coordinator could detect it from a report of a closure or a stream ID that it does not know. |

## Second review of the last changes (model-reviewed)

Another model that wrote none of the code read 9acc900, f8050c9, 92fe2ba, e2df01e and d049ee3. `RaftDivergenceTest`,
`RaftElectionTest`, `StalledRecoveryTest` and `AddressReuseTest` pass. The verdicts come from reading, unless a run is named.
A *fork* is a set of restored brokers that continued as a separate cluster.

| Harness change | Does it hide a product fault? | In the limits of `docs/testing/simulation.md` at f5bb3cf? |
|---|---|---|
| Further demands for `--accept-data-loss` are allowed | None is known. The exemption lasts for the rest of the run, not only while a shard reconciles, so a needless later demand would pass. | No |
| A loss is unrepaired while an open stream predates the lineage | No. It matches `RecoveryRule`, and convergence still requires the repair. | No. They name only the audit of the copies. |
| No second cluster starts beside a joining broker without a cluster ID | It excludes a real limit of the defaults: without `cluster-id`, an empty broker joins the cluster of the first seed that offers one, even if most seeds belong to another. | No. They cover only restarts. |

| Product or test change | Verdict |
|---|---|
| Waits in health | They change no recovery or election. With both followers destroyed and the leader killed, declaring all three lost still fails with `DATA_LOSS_NOT_ACCEPTED` (3 seeds of a temporary test). A health request sends one frame per broker and leaderless group. |
| Fencing a restarted replica again | Safe. `RecoveryRule` evaluates the new reply, which is only a lower bound if the lineage changed. |
| `RaftNode.onTermAnnounced` | Safe: it is Raft's usual step-down, and only elected leaders announce terms. A running fork applies it too, so the two sides can depose each other until one stops. The call from `RaftGroup` got no test. |
| `Replicator.onDivergence`, `MemberHistory` | An ordinary failover does not reach it, and append responses after the detection never count. The history is in memory and treats a reboot like a restore, so a restarted healthy leader can still stop, and a fork's leader can continue. |
| `BrokerProcessIT` | As strict. The loop bound allows the same 512 sockets, and the assertions are the same. |
| `OldDiskIT` | The assertions are the same, plus one wait. It no longer declares a loss while the restored broker is starting. The command can then succeed without the flag, and only recoveries and elections check the acceptance. |

One older gap was traced but not reproduced. `Follower.onSnapshotChunk` does not detect divergence. A fork's leader with a
higher term, whose log is compacted beyond the end of a healthy follower's, can replace that follower's committed metadata.

## Third review: the changes from 0c1cc4e to 6e04e20 (model-reviewed)

A third model that wrote none of the code read the changed and removed lines of existing tests, checkers, fault generators
and audit schedules. It skipped the two commits of renames, and read only the start of long hunks. All verdicts come from reading.

### The weaknesses listed above

| Weakness | Now |
|---|---|
| `ProducerStateChecker` ended a run at an expired retry | Gone. Every record that is stored twice fails the run, and the final checks always run. |
| `FormationTest#crashesDuringFormationLeaveOneCluster` had an operator | Narrowed to a wipe together with a wiped or rebooted majority, according to its author. Two variants have no operator. |
| The backup from before a growth was restored only within one boot | Gone. The test runs with and without a reboot, for one founder and for three, and reads through every broker. |
| `regression-seeds.csv` replayed nothing | The file is deleted, and 80 fixed seeds run instead of 30. `widened-simulation.md` maps its causes to scripted tests; that map was not checked. |
| Any later demand for `--accept-data-loss` passed | Gone for demands after the faults. `LossDemandChecker` judges each by the topic or shard that it names. |
| No second cluster started beside a broker without a cluster ID | Gone. |
| `Follower.onSnapshotChunk` did not detect divergence | Gone. It compares the term jumps through the lower of the commit index and the snapshot's index. |
| `AvailabilityChecker` excuses a reboot per broker, and `OldDiskIT` declares no loss during a start | Unchanged. |

### Checks that now allow more

| Change | Verdict |
|---|---|
| `AnswerChecker` allows `STALE_SEQUENCE` for an unresolved record | Justified. It needs an accepted loss and a record that may have expired, so every run that 02c387f could have is judged as before. |
| `SealChecker` allows a sealed tile to be divided | Justified. It needs an accepted loss, the cut is at the stream's end, and the outer bounds stay. |
| `LossDemandChecker` allows some demands with one damaged disk | Justified by I8, because a rebooted copy proves nothing. It matches by topic, so one affected stream excuses a demand for another stream of that topic. |
| An eager `LossOperator` accepts losses during the faults | These demands are not judged, and the run then has the exemptions of an accepted loss. Before, it accepted nothing until the faults had ended. This adds schedules, but in the 30% of runs with an eager operator, a needless temporary demand can weaken the checks. |
| `ForwardingIT` hands a range to each broker that leads none | The assertions are the same, but the test no longer shows that forwarding starts without help. The false recoveries on two cores remain a weakness of the product. |
| `LargeClusterPlacementTest` no longer demands at most 6 handoffs after slow ones | That limit was part of a deleted mechanism. The limit of 12 now holds for 6 s instead of 1.5 s, and new tests demand at most 3 on a busy cluster. |
| Three roll tests of the broker's `HealingTest` became one | They tested the deleted minimum age, size factor and steps. The new test has no lower bound on the time of a roll. |

### As strict, or stricter

| Change | Why |
|---|---|
| Bursts replace single bit flips in storage tests, `Rollback`, `DiskFailureTest` and the audit | One bit is now corrected, so only a burst reaches the same assertions. |
| `CrashConsistencyTest`, `WriteThroughTest` | A salvaged stream may have a gap, but must equal an earlier state once only its unreadable blocks are overwritten. |
| `ObservedDelivery` | A frame is split only if the subscribed streams tile it and its records ascend. The same checkers judge each part. |
| `AvailabilityChecker` | It now also judges link faults that all end at one broker. Before, any link fault excused a delay. |
| `LossBudget`, `Scenario`, `Faults`, `CopyAudit` | They admit more faults, and the audit's condition is the same. |
| `ReplicationFailureTest#stalledMetadataAcknowledgesOnlyReadableRecords` | The stall moved to the step that now precedes the seal, so it reaches the same state. |
| `FormationTest#foundersWithDifferentSeedListsFormNoSecondCluster` | It demanded the fault. It now forbids the join for 20 s, and demands it within 5 s of setting the cluster ID. |
| `DeduplicationTest#openCompletesOnlyWithDurableCoverageOnAMajority` | Renamed, because the completion waits for durable state and the marker no longer does. |
| `DeduplicationTest#importsStopAtFourTimesTheIdLimit`, `PendingSequencesTest`, `SequenceBitmapTest`, `FlushPolicyTest`, `ScenarioTest`, `HttpServerTest` | They follow a changed scan order, interface, formula or message, with expectations as exact. |
| The audit's backups from before a growth | `TOPIC_NOT_FOUND` during the partition is no longer excused. |

### The production code

No loss, duplicate, wrong answer or halt was found in promised ends, joint consensus, the registry watermark, `FenceRound`,
`RecoveryRule`, `CoverageRepair`, the send clock, sequence watermarks, the admission queue, the refusal order, replay across
handoffs, term jumps or the end of an event stream. Shard metadata, producer state, Raft records, blocks and entry files have
raised format versions. **Not read:** error correction, the rest of storage, gossip, placement, and the coordinator's drivers.

The registry watermark is weaker than the data directory. A background thread syncs it, and a broker whose state directory is
not writable only logs a warning. A container that does not keep that directory loses the watermark at each restart.

This restructuring remains:

- `LeaderOperations.Progress` holds four kinds of operation in one class, and `AWAITING_END` has two meanings. Each kind should be a type.
- `StreamLeader` has six boolean flags, and both admits records and commits blocks. `findRefusal` and its helpers are a class of their own.
- `ProduceConnection` keeps rejections, refusals and send time corrections in three structures over one attempt counter. One class should own them.
- `SealChanges` applies handoffs and recoveries, which share almost nothing.
- `LeaderOperations.applyOperation` and `AdmissionQueue.addRequest` throw directly instead of calling `checkInvariant`.
- Stream, topic and operation IDs are still bare `long`s in the coordinator.

## Tightened later (K39)

| Check | Now | Still allowed |
|---|---|---|
| `LossDemandChecker` | A topic justifies a demand only through a stream of the declared broker. Demands amid faults are judged, with stopped brokers as silent. | Any demand within 15 s of a fault that can silence any broker. |
| `AvailabilityChecker` | A rebooted broker excuses only the keys of its streams. | All keys, if it has ever held a Raft log, as most brokers of a small cluster have. |
| `SealChecker` | A tile may not be divided below a position that a consumer reached. | |
| The audit's random schedule | It runs `declare-lost` only if `cluster status` proposes it, and the command must succeed. This change was not run. | |

The three checkers each have a new test that makes them fail. With them, 301 seeds passed, which had 170 acceptances.
