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
| `OldDiskTest#witnessMissingFromTheCachedRegistryIsAsked` became `backupsFromBeforeTheClusterGrewDoNotLeadAlone` | It restores within one boot. After a reboot, a backup that is older than the other brokers cannot be detected, as `docs/lost-disks.md` says. |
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

| Harness change | Does it hide a product fault? | In the limits of `docs/simulation.md` at f5bb3cf? |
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
