# Why 219,374 seeds passed on code that loses records

## Problem

Commit 02c387f lost acknowledged records on real processes in schedules of three or four steps (A1 to A4
of the known faults). Its last campaign had passed 219,374 seeds.

## What hid the faults

No checker was at fault for A1 to A3: `SealChecker` and `ShardObserver` fail on them unchanged. The
schedules were never drawn, because the fault generator had been fitted to the product's documented limits.

| Restriction | What it hid |
|---|---|
| `LossBudget.admitsRollback` refused a restore within 1 s of any other broker fault | A1 and A2, which restore while a second broker is down |
| `LossBudget.admitFault` allowed one more fault until the disk was confirmed, 3 s later, for half of the witness timeout | Every expiry of the 30 s and 20 s timeouts after a rollback |
| `DiskFaults.drawFile` left out the write-ahead log while another fault was active | A3 |
| Bit flips were uniform over all files | The last group commit was almost never hit |
| Only one broker had a loss at a time, and a damaged process was killed before a stream could list a destroyed broker | B9, and every rollback of two disks |
| `WitnessWaitSampler` excused a restarted broker that waited for a dead one | The 30 s outage after killing three brokers and restarting two |
| `TopicRecreator` never used a producer after its topic's deletion | A4 |
| There was one cluster | A5 to A8 |

## Options tried

All figures are for a copy of 02c387f with the new fault generator, and one damaged broker at a time.

| Generator | Seeds | Lost record (A1, A3) | Lost metadata (A2) | Acknowledged after deletion (A4) |
|---|---|---|---|---|
| Restrictions removed; outages of 30 to 60 s; follow-up faults; half of the damage in the last write | about 2,200 | 0 | 1 | 22 |
| Also quorum shifts, amid the other faults | about 900 | 0 | 0 | 8 |
| Also 15% of the seeds with only quorum shifts, one after the other (chosen) | 1,000 | 5 | 7 | 4 |

Removing the restrictions was not enough, which was the wrong guess. The old logic lost a record only after
20 to 30 s in which the two wrong replicas ran and the right one did not. Dense faults interrupted that
wait, the end of the run cut it short, and the budget moved the loss to the broker that was already damaged.

Seeds of the last row: A1 in 30 and 371; A3 in 252, 564 and 689; A2 in 106, 319, 385, 430, 438, 559 and 625; A4 in
125, 179, 268 and 859. Seed 30 has nine brokers and seed 252 has five, so the faults were not limited to three.

With losses on several brokers, 220 of 755 seeds never converged on 02c387f, which has no `declare-lost`.

The scripted tests fail on 02c387f too: all 48 cases of `OnlyCopyTest` (36 with I4, 12 with diverging
Raft logs), and the six cases of `RestartTest` that restart beside a dead broker.

## The remaining restriction

A loss is admitted if the brokers without an unrepaired loss hold everything committed. For a stream, that
is the highest position that a majority has ever synced. For a Raft group, `ObservedRaftLog` decodes the state
log, and the bound is the second highest (term, index) that any broker has ever synced. Counting damaged
voters was rejected, since no running broker need know the newest membership.

Because a copy always survives, a run in which the operator must pass `--accept-data-loss` keeps all its
checkers: the command may warn consumers, but must lose nothing.

## Faults found in the new logic

| Fault | Found by |
|---|---|
| A candidate that deferred to another kept reporting an old wait, so `declare-lost` demanded `--accept-data-loss` for one lost disk | 1 of the first 92 seeds |
| A recovery whose leader replied first delayed its copy until the next resend | `SealStallTest`, which no longer reached `COPY_SENT` |
| `declare-lost` retired the disk of a running broker that was not registered yet, which halted it | About 1 seed in 200 |
| A client forgot a bootstrap address for good once another cluster had listened there | 2 of 396 seeds |
| A client rejected a lookup response that held only lost positions | 7 of 171 seeds |
| A shard that had lost entries closed streams at a copy that only one disk held, and health did not name the brokers that it waited for | 24 of 425 seeds with several damaged disks |
| An election counted members that it had never asked as missing, with the same wrong demand as in the first row | 1 of those 425 |
| A health request halted the coordinator of a shard that had lost entries | 13 of 285 such seeds |
| A broker halted because two of its three seeds had each once belonged to another cluster, although not to the same one | 1 of 886 such seeds |

Two effects of an accepted loss were found and left, because both follow from rebuilding producer state
under new IDs. The retry of a record that retention has deleted is stored again (2 of 886 seeds). The
rebuilt IDs count against the limit beside the old ones, so a cluster at 75% of it refused new producers
(1 of 60 seeds); runs in which IDs expire therefore damage one disk at a time.

## The first large campaign

Twenty machines ran 36,155 new seeds at c1abeb4. Fifteen failed, none with a lost record or a wrong answer.

| Seeds | Cause | Change |
|---|---|---|
| 6 | Only a former member knew what a leaderless shard waited for, and a health request asked only the placement | It asks every broker. The six schedules passed with that switched on after their faults. |
| 3 | A recovery kept the reply of a replica that had since been destroyed or restored, and copied from or to it forever | A new process is fenced again, and health names a dead one (`StalledRecoveryTest`). |
| 1 | Both followers were destroyed, so no recovery started and health named no wait | Health names them (`StalledRecoveryTest`). |
| 2 | Harness: the operator refused a reconciling shard's demand for `--accept-data-loss` | It is allowed once a loss has been accepted. |
| 2 | Harness: a loss counted as repaired while an open stream still had the rolled-back copy, or (presumed) never did after a lost fence | It is unrepaired exactly while an open stream predates the broker's lineage. |
| 1 | Harness: a new broker without a configured cluster ID joined the second cluster, which was one of its seeds | No second cluster starts while such a broker runs. |

## The two large campaigns

At `8afe86f`, 28 of 90,400 new seeds failed. One stored a record out of send order after a refusal for disk space, and
[is fixed](send-order.md). With that fix, 24 of 61,033 further seeds failed. Their causes follow below.

Seed 9315304 comes first, because two members applied different commands at index 164 of shard 0 without an accepted loss.
Broker 1 led the shard at 16.79 s, and got an empty disk at 16.83 s. At 31.84 s it was restored to a backup of its earlier
disk. Broker 3 won a unanimous ballot at 35.44 s, and broker 1 then led again under the earlier disk ID. It is not
established whether any copy of the first command survived.

## The open failures, diagnosed

| Seeds | Cause | Change |
|---|---|---|
| 10260759, 10040718, 10105280, 10150521, 9095428 | With two live brokers, a new stream listed one that had been destroyed long before, because its rack was unused, and named its last process. One more fault then stopped the keys, or made a lost majority. | The broker that went down last is listed, and a lost one is named with no process (`DeadReplicaTest`). |
| 10145243, 10090385, 10040720, 10090947 | Checker. The leader's copy had blocks behind an unreadable one, and both followers had rebooted. A restored follower looks the same, and those blocks would then be acknowledged, so the demand for an acceptance is forced. | `LossDemandChecker` |
| 9590756 | Checker. A stream was proposed before two disks were damaged, and committed after both counted as repaired. | The same |
| 10025265, 10145411 | Harness. Repair was progressing, but the count of remaining work had one item per broker or stream. | It has one item per copy. |
| 10041074, 10235885 | All three seeds lost their disks, so none offered the cluster. | A broker with `cluster-id` [joins through any member](cluster-formation.md), and the operator sets it. |

The first idea for the second row was to drop the demand, since a wiped leader needs none. That would silently give up
intact blocks, which may be the only copy.

## Restrictions removed

Every demand for `--accept-data-loss` is now judged, also after an acceptance. The operator accepts losses amid faults, and
faults resume right after a declaration in about 7% of the runs. Clusters of three lose brokers for good. Data loss may start
before the cluster is fully replicated. A partial or one-way partition of one broker has the failover deadline.

## Restrictions kept

| Restriction | Why it is an assumption of the product |
|---|---|
| A copy survives | Promise 1 is stated that way. Without it, no checker can tell a defect from the injected loss. |
| No data loss before the first topic | Until then the simulated operator repeats `cluster init`, which on wiped seeds rightly forms a second cluster. |
| At most two destroyed brokers | A new client needs one bootstrap address that answers. |
| A broker with flipped bits restarts | Most files are read only then. Without the restart the damage has no effect, and no repair could be demanded. |
| `declare-lost` for a running broker only between faults | The manual tells the operator to make sure of the broker's state. Amid faults, an unreachable disk also looks missing, so a refusal there is cautious and changes nothing. |
| New clients get the cluster ID beside a second cluster | They have no other knowledge of their cluster. |
| No deadline if two groups of brokers are partitioned | A stream may have lost its quorum. |

## The regression seeds

The 51 seeds of `regression-seeds.csv` no longer replayed their faults, so they were only 51 more random runs. The fixed seeds
went from 30 to 80 instead. About a third had been errors of the harness, or concerned disk confirmation and the timed wait for a third replica, which no longer exist.

| Cause | Scripted test |
|---|---|
| Repair unlisted a lost holder; dropped its candidates; a Delete raced with a listing | `RepairRegressionTest`; `repairResumesAfterAnOutageBetweenTwoScans`; `reportFromBeforeAListingMarksNothingComplete` |
| A copy without metadata was never deleted | `DamageRegressionTest` |
| A Raft group kept or removed the wrong failed member | `dropsFailedMembersWithoutReplacementOnlyIfTheMajorityShrinks`, `shrinkingGroupRemovesVoterWithLongestDowntimeFirst` |
| Two disks of one broker were voters | New: `RaftLogs` fails every run in which that happens. |
| A checkpoint did not sync a salvaged file | `salvagedFileThatReplayRestoresToItsCatalogSizeIsSynced` |
| A lost Delete was repeated late or never | `idleLeaderReportsRarelySoThatALostDeleteIsRepeated`. The inventory's batch size has no test. |
| A new stream listed lost disks | `topicIsCreatedOnlyWithALiveMajorityOfReplicas`, `DeadReplicaTest` |
| A broker with a hung disk never rejected its producers | New: `HungDiskTest`, which fails with the fix reverted |
| A caught-up group's cursor expired | New: `IdleGroupTest`, which fails with the fix reverted |
| A delayed start bound a follower to a closed connection | `followerAcknowledgesAfterADelayedStartFromAnAbandonedConnection` |
| A recovery waited for a replaced disk; a Prepare lacked producer state; a refusal was overtaken | `recoveryDoesNotWaitForAReplacedDisk`; `ProducerStateCopyTest`; `recordDoesNotOvertakeOneWhoseRefusalIsLost` |

## What the wider runs found

| Commit | New seeds | Failed |
|---|---|---|
| d3b04e01 | 31,948 | 14 |
| 38be091b | 50,860 | 7 |
| 85f4234b with the next four fixes | 39,695 | 3 |
| 72b9b4e2 | 33,789 | 1 |
| 33a35803 | 55,063 | 3, and 1 among uncounted seeds |

| Seeds | Cause | Test that failed before the fix |
|---|---|---|
| 11775518, 11805358 | Metadata forked. The survivor of three brokers was restored to the moment after an accepted loss. It knew only lost disks, and its watermark counted brokers, so it elected itself. Only faults after a declaration reach this. | `backupFromBeforeTwoDisksWereReplacedDoesNotLeadAlone` |
| 11465053 | Lost keys in the upper half of a merged range kept their producer rows, so a lost record got `DUPLICATE`. The run showed only a stuck Open, because random runs lose no record. | `lostRecordIsStoredAlthoughItsRangeHasMerged` |
| 11270817 | Every copy of the producer state of expired history was destroyed, and the keys waited forever. | `LostProducerStateTest` |
| 11380388 and 7 more | The fix for that took retained history for deleted, because an empty run sorted before its predecessor. A retry was stored twice. | `StalledOpensTest` |
| 11785538 | Naming no process of a lost broker made recoveries loop while that broker replied but the gossip lagged: 1,970 in 1.4 s. | `lostBrokerThatStillRepliesDoesNotMakeRecoveriesLoop` |
| 11490237, 11390291, 11820546 | In a one-way partition, heartbeats kept producers and consumers on a broker that received nothing. | Two in `PartitionTest` |
| 11770854 | A range moved back and forth for a merge, and those handoffs starved repair. | `SchedulerProgressTest` |
| 11410454 and 6 more | After several accepted losses, a producer counted once per scope, and new ones were refused. | See [accepted data loss](accepted-data-loss.md) |
| 12415771 | All voters of the root group were destroyed. A removed member held the whole log, but stayed idle. | `removedMemberLeadsOnceAllVotersAreAcceptedAsLost` |
| 13246010, 13190956 | Metadata forked. A ballot after an accepted loss asked only the brokers that were alive, and made one a voter. The survivor lost that entry, saw nobody alive at its start, and won again. Spin had shown a voter outside the placement, which was wrongly dismissed as an error of the model. | `ballotAfterAnAcceptedLossWaitsForBrokersOutsideThePlacement`, which tests the rule and not the whole schedule |
| 13300203 | Harness. A loss counted as repaired, although a stream that was committed later named the earlier process. | |
| 11845005, 12080662 | Harness. The repair stage started before a new machine served, and the operator's random draws kept missing one of six awaited brokers. | |

Seed 12005229 was stopped unfinished after three minutes. It was repairing 4,400 tiny streams at 1.4 a second, because a repair
holds its slot until the next maintenance interval commits its mark.
