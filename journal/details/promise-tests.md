# The tests of each promise

The promises are in [Guarantees](../../docs/reference/guarantees.md).

The tests named here are in `simulator/src/test/java/io/rangelog/simulator/scripted`. They run the
production broker and client under the [simulator's checkers](simulator.md#checkers), which also
check every random seed. The [Spin model](models-and-fuzzing.md) covers fence, recovery and handoff.

| Promise | Checkers | Scripted tests |
|---|---|---|
| 1. Durability | `DurabilityChecker`, `DiskChecker`, `CommitChecker` and `SealChecker` | `ReplicationFailureTest`, `DiskFailureTest`, `ScatteredDamageTest`, `OnlyCopyTest` and `RestartTest` |
| 2. Order per key | `KeyOrderChecker`, `SendOrderChecker` and `TilingChecker` | `ProducerFailureTest` |
| 3. Cursors | `CursorChecker`, `RetentionChecker` and `SubscriptionChecker` | `ConsumerFailureTest`, `RetentionAccountingTest` and `WrongClockTest` |
| 4. Deduplication | `DeduplicationChecker` and `ProducerStateChecker` | `ProducerFailureTest` |
| 5. No wrong answers | `AnswerChecker` and `AvailabilityChecker` | `SealStallTest`, `PartitionTest` and `ReplicationFailureTest` |

## Delay during faults

These are the longest delays from send
to delivery in **virtual time**, with default timeouts, 3 to 9 brokers, a few ranges, up to 500
records/s, fsyncs of 0.2 to 2.5 ms (1% take up to 12 ms) and at most 0.5 ms of network latency. They
show the protocol's timeouts, not the effects of CPU load or bandwidth. Every build checks the limits, while the column Longest
was recorded on earlier code, at commits from `edca367d` to `04245342`.

```sh
mvn -pl simulator -am test -Dtest='io.rangelog.simulator.scripted.*Test' -Drangelog.seedCount=90
```

| Fault | Test limit | Longest | Test |
|---|---|---|---|
| 20 s stall of a leader, at each step of each seal | 1.5 s | 1.02 s | `SealStallTest#stallAtEachStepDelaysRecordsBriefly` |
| The same for the coordinator, which may also lead or follow | 1.5 s | 1.37 s | The same |
| The same for a follower, for consumers that read from it | 1.5 s | 0.83 s | The same |
| The same for producers (0.83 s in a recovery, which may choose it as leader) | 100 ms | 17 ms | The same |
| Kill of the coordinator, at each step of each seal | 1.5 s | 1.27 s | `SealStallTest#nextCoordinatorFinishesEachSeal` |
| Silent loss of a rack; each dead broker that a client tries adds 200 ms | 1.5 s | 1.33 s | `ReplicaReplacementTest#silentRackLossDelaysEveryClientBriefly`, `#rackSpreadReturnsWithTheRack` |
| A rack is cut from the other brokers, 3 s after another has returned | 3 s | 1.99 s | `PartitionTest#secondRackCutSoonAfterTheFirstHasHealedDelaysRecordsBriefly` |
| The coordinator is cut from the majority of a stream | 3 s | 1.80 s | `PartitionTest#coordinatorRecoversAStreamWhoseMajorityItReachesOnlyThroughOtherBrokers` |
| A producer is cut from a healthy leader | 1.5 s | 0.81 s | `PartitionTest#producerCutFromAHealthyLeaderUsesARelayUntilTheCutHeals` |
| A forwarder is killed | 50 ms | 18 ms | `ForwarderFailureTest#killedForwarderIsReplacedAtOnce` |
| A forwarder is paused | 0.5 s | 0.29 s | `ForwarderFailureTest#pausedForwarderDelaysNoRecordByMoreThan500Milliseconds`, `GridTest` |
| A roll, a follower replacement or a change of leader, with the coordinator stalled after the seal | 40 ms | Within the limit | `StreamSwitchTest` |
| Graceful rolling restart | 100 ms | 18 ms | `ReplicaReplacementTest#rollingRestartDelaysNoRecordByMoreThan100Millis` |
| Clock steps of +6 h and -12 h | 100 ms | 16 ms | `ReplicaReplacementTest#clockStepsOfHoursBreakNoPromiseAndDeleteNothingEarly` |
| Failed fsync | 1.5 s | 20 ms | `DiskFailureTest#failedFsyncStopsTheBrokerAndLosesNothing` |
| One disk with 200 ms fsyncs, or hung: p99 of the first 15 s | 1.5 x normal | Within the limit | `DiskFailureTest#slowOrHungDiskLosesItsLeadershipsAndKeepsTheTailLatency` |

## Self-healing

| Fault | Result | Test |
|---|---|---|
| A broker is lost for good | After 60 s, its copies are repaired and its metadata memberships replaced | `ReplicaReplacementTest#permanentLossIsRepairedAndItsMetadataMemberReplaced`, `#coordinatorChangesDoNotPostponeRepair` |
| A rack returns | Open streams, closed streams and metadata shards span three racks again | `ReplicaReplacementTest#rackSpreadReturnsWithTheRack` |
| Writes take over 40 ms and 4 times the median | The broker loses its streams, then its metadata leaderships | `DiskFailureTest#slowOrHungDiskLosesItsLeadershipsAndKeepsTheTailLatency` |
| A disk is restored from a backup | It rejoins as a new member and catches up | `DiskFailureTest#oldDiskRejoinsAsANewMemberAndLosesNothing` |
| All disks are full | Sends are refused, everything else works, and sends resume by themselves | `DiskSpaceTest#fullDisksRefuseRecordsUntilRetentionFreesSpace` |
| A rack is lost at 75% disk use | Repair pauses before sends fail | `DiskSpaceTest#repairAfterRackLossLeavesSpaceForRecords` |
| A wiped broker becomes a handoff's target | The source serves until the target has copied the producer state | `ProducerStateCopyTest#handoffToAReplicaWithoutProducerStateEndsOnlyAfterTheCopy` |
| Bits flip in a closed stream | A background check of all files finds them, and another replica repairs them | `DiskFailureTest#scrubRepairsBitFlipsThatNoReadFinds` |
| A replication connection stalls one way | The leader replaces it | `ReplicationFailureTest#connectionThatStallsInOneDirectionIsReplaced` |

## Failures known from other log systems

| Failure | Result here | Test |
|---|---|---|
| Writer reorders on a merge | Send order | `ProducerFailureTest#delayedRedirectKeepsSendOrderAcrossHandoffAndMerge` |
| Reorder on cascaded seals | Send order | `ProducerFailureTest#sealOfSuccessorDuringResendsKeepsSendOrder` |
| Flush returns early | Every record stored | `ProducerFailureTest#flushDuringHandoffReturnsOnlyWhenEveryRecordIsStored` |
| Backlog of a sealed parent skipped | Every record | `ConsumerFailureTest#readFromEarliestIncludesTheBacklogOfSealedParents` |
| Stuck after a merge | The successor flows | `ConsumerFailureTest#successorFlowsWhenItsParentsAreFinishedSecondsApart` |
| Sealed range without successors | The next coordinator finishes the seal | `SealStallTest#nextCoordinatorFinishesEachSeal` |
| Expiry hidden | `CURSOR_EXPIRED` | `ConsumerFailureTest#retentionUnderALiveConsumerIsReportedAsExpiry` |
| Retry dropped as a duplicate | Stored once | `ProducerFailureTest#retryOfFailedWriteIsNotDroppedAsDuplicate` |
| Duplicate after failover | Stored once | `ProducerFailureTest#retryAfterLostAcknowledgementAndFailoverIsStoredOnce` |
| Retry during state rebuild | Delayed, stored once | `ProducerFailureTest#retryWaitsWhileProducerStateIsLoading` |
| Producer state exhausts the heap | A bounded count of IDs | `ProducerFailureTest#producerIdChurnIsRefusedAtTheLimit` |
| Stale leader acknowledges past the seal | No such acknowledgement | `ReplicationFailureTest#staleLeaderAcknowledgesNothingAboveTheSealedEnd` |
| Power loss forks history | Nothing lost | `ReplicationFailureTest#powerLossOfTheOnlyOtherHolderLosesNothing` |
| Minority corruption spreads | Repaired from a good copy | `DiskFailureTest#corruptRepairSourceIsDetectedAndRepairedFromAGoodCopy` |
| Bad metadata triggers deletion | No data deleted | `DiskFailureTest#memberWithCorruptMetadataSnapshotDeletesNothingAsLeader` |
| Membership change loses writes | Nothing lost | `ReplicationFailureTest#memberReplacementAmidPartitionsAndKillsLosesNothing` |
| Replaced disk blocks the cluster | Rejoins without a vote, catches up | `DiskFailureTest#brokerWipedMidSealRejoinsWithoutAVoteAndCatchesUp` |
| Full disk | Load moves away; recovers by itself | `DiskFailureTest#fullDiskShedsLoadAndRecoversAfterRestartAndFreedSpace` |
| Repair starves traffic | Repair keeps its rate limit; bandwidth is not simulated | `ReplicaReplacementTest#repairOfAReturningBrokerIsPacedAndKeepsLatency` |
| Hung disk on a live node | Leadership moves | `DiskFailureTest#hungDiskLosesTheLeadershipOfIdleRanges` |
| Replicas disagree | The same records per key | `ConsumerFailureTest#everyReplicaServesTheSameRecordsDuringCrashes` |
| Error reported as success | Every acknowledged record is readable | `ReplicationFailureTest#stalledMetadataAcknowledgesOnlyReadableRecords` |
| Delayed request reaches a later connection | Stored once | `ProducerFailureTest#requestDelayedPastReconnectIsStoredOnce`, `#requestDelayedPastClientReplacementIsStoredOnce` |

## Planted bugs

`bin/check-mutations mutations/planted-*.patch` applies each bug to a copy of the code and expects a
test to fail. For the bugs below, a checker fails it before any assertion of the test. The patches `planted-group-*` plant six more in consumer groups.

| Patch | Checker | Finding |
|---|---|---|
| `planted-shortest-log` | `SealChecker` | A seal cuts off an acknowledged record |
| `planted-no-fence` | `CommitChecker` | A stale leader acknowledges above the sealed end |
| `planted-acknowledgement-before-fsync` | `CommitChecker` | An acknowledged record is not durable on a majority |
| `planted-high-water-mark` | `CommitChecker` | `DUPLICATE` for a record that is not stored |
| `planted-skipped-producer-state-import` | `ProducerStateChecker` | A leader accepts a stored record again |
| `planted-advance-without-ownership` | `SubscriptionChecker` | A subscriber is advanced over another stream's positions |

## How compatibility is tested

`bin/record-release-fixture` runs a released version on three brokers, and archives their data
directories in `cli/src/test/resources/released/`. The archive has sealed history, open streams,
producer state, two consumer groups and a cursor. Its metadata is partly in Raft snapshots and partly
in Raft logs, and its last writes are only in the write-ahead log.
`ReleasedFormatsIT` starts the current brokers on it. It checks every record, resumes the cursor
and the groups, repeats the producer's records as duplicates, and then restarts the brokers once more. There is one archive
for each release. `bin/record-billing-fixture` likewise archives a cluster together with the billing example's
SQL tables, from which `ReleasedTablesIT` continues.

`RollingUpgradeIT` and the [audit's](audit-checks.md#fault-schedules) schedule `rolling_upgrade` run the brokers and clients of the previous
release, which `bin/build-previous-release` builds from the Git history. The [simulator's](simulator.md) million seeds from 25,000,000
upgrade, roll back and finalize under faults. They parse what brokers store and send with the schema that
`bin/record-schema-fixture` has recorded, and fail on any new field that `FormatChecker` does not list as a mere hint.

## Testing the packaging

`bin/check-packaging` runs these checks, or those that its arguments name. CI runs only `unit`.

| Check | Passes if |
|---|---|
| `unit` | `systemd-analyze verify` reports nothing about the unit. |
| `archive` | The extracted archive runs the demo with no Maven in `PATH`. |
| `clone` | A clone of `HEAD` from a `file://` URL runs the demo. |
| `client` | The client installs into an empty Maven repository, and the example builds and runs on JDK 17, beside Netty 4.1 and Protobuf 3. Its broker starts by the unit's command, and stops with the exit status that the unit expects. |

No check starts the unit under systemd, so its user and its sandbox settings are only parsed.

## Testing the image and the chart

`bin/check-deployment` is part of `bin/test`. It lints and renders the chart. As root, it also builds the image, and starts three
brokers with TLS from the rendered arguments, variables, user, mounts and probes. Under load, it replaces each pod at a new address,
and then kills all containers at once. Every record must be read back once and in order. It does not test scheduling, services, the
disruption budget or resource limits.
