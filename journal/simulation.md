# Simulation

## Problem

The promises depend on races between seals and failures that real processes hit rarely and never twice. The simulator has
to reach them, and fail near the cause.

## Choices

These were made by reasoning; no alternative was built.

- **Two layers of checkers.** Client histories judge the promises, but only at the end of a run. Wrappers around the storage
  and the shard state machines feed a global model, so an invariant fails at the event that breaks it. Most planted broker bugs
  below were caught by the second layer.
- **Triggered faults.** A commit takes about a millisecond of a minute-long run, so a fault may wait for a protocol step and
  then hit one of the brokers that take part.
- **A subset of fault kinds per seed**, because a dense mix of all kinds keeps the cluster down and tests little.
- **Default failure detection timeouts.** Randomizing them would leave the availability deadlines without a basis.

## Seeds that failed

| Seeds | Cause | Fix |
|---|---|---|
| 290, 316, 695, 1395, 1431, 1434 (of 1 to 1,500) | Product. Repair unlisted a lost replica that was not marked complete, when it added the replacement. Marks lag, so that replica could be one of the two holders of the stream's end, which left one listed copy. No record was lost in these runs. | It stays listed until a majority is complete. |
| 20, 31, 59, 63, 86, 97, 131, 134, 154, 221, 240, 256, 431, 441, 463, 508, 547, 559, 598, 628, 638, 666, 696 (of 1 to 700) | Checker. A barrier response names no stream. When it had no intervals, the new barrier check could attribute it to another stream of that leader with an uncommitted block at the same position. | Attribute it to a stream that has committed the position. |
| 633 | Checker. Barrier retries share a request ID, and the check timed a response from the latest retry. | Time it from the first request on the connection. |

The workload changed after the first row was found, so those six seeds no longer run the same schedule. `RepairRegressionTest`
scripts the defect. Its first version crashed the lagging replica too, and passed without the fix: that replica was lost, and
replaced, first. It has to stay alive and incomplete.

## A clean first run proved nothing

The first 60 seeds, with all faults, were clean. To see whether the checkers could fail on the real system, 26 patches from
`mutations/` and "shortest log instead of longest" each ran for seeds 1 to 40. Seventeen were caught, fourteen of them by seed 3.
Three changes followed:

| Change | Why | Newly caught |
|---|---|---|
| One producer ID per record, resent much later | A busy producer piggybacks its acknowledged spans, which repairs a table that missed an import. | `coverage-as-spans`, `open-marker-confers-no-coverage` (seed 3) |
| A barrier counts as a reached position | A wrong barrier harms a client only if its routes are stale at that moment. | `barrier-only-open-intervals` (seed 13) |
| Writers stop at a fault, and consumers must catch up before any new record | A later block repeats a lost commit notice. | Nothing; `commit-notice-on-reconnect` still survives. |

Seven survive seeds 1 to 60, and were not tried on more: `commit-notice-on-reconnect`, `cut-off-replica-redirects`,
`fence-outlives-deletion`, `fenced-leader-stops`, `fenced-replica-keeps-reporting`, `reject-remainder-for-unknown-stream` and
`successor-ends-lost-attempts`. Only their scripted tests protect these rules.

## Result and cost

Seeds 1 to 3,000 are clean: 47.2 simulated hours, 789 M events, 0.6 CPU seconds per seed. Two builds in two JVMs gave equal event
counts. Rare branches, by seeds that reached them: a recovery copy 1,896, a block above the closed end 1,440, a Raft membership
change 1,116, a Raft snapshot transfer 959, a run above the closed end 747, repair 472, an expired cursor 251, an `UNKNOWN` replica 0.

The profile is flat: no method has more than 4%, and about two thirds of the samples are in product code.

## Disk faults, broker loss and topic deletion

Data loss needs a rule for when the next loss is fair. A fixed delay would be wrong, because repair takes from a second to minutes.
`LossBudget` instead watches the cluster: every broker serves, every stream and Raft group has its members on current disks, and a
read of the damaged broker's copies finds no bad block. Raft memberships come from `Broker.getMemberStatus`; deriving them from
frames would have needed a second model of log truncation.

Each row's seeds ran on the code of that moment, and every fix shifts the schedules.

| Seeds | Cause | Fix and test |
|---|---|---|
| 902, 1074 (of 1,200) | Product. A returning broker was told to delete its redundant copy and, in the same millisecond, listed again for rack spread. By reasoning, a delayed Delete could thus remove a counted copy, and a report from before the Delete could mark a missing copy complete. No record was lost in these runs. | The replica list has a version, which Close, Delete and reports carry. `copyThatIsListedAgainIgnoresAnEarlierDelete`, `reportFromBeforeAListingMarksNothingComplete` |
| 424 (of 2,500), then 2 | Product. Repair dropped all its candidates while their broker restarted for 80 ms. The next scan saw the same brokers as the last, so the streams kept two copies. | Any change seen between scans forces one. `repairResumesAfterAnOutageBetweenTwoScans` |
| 12 (of 300) | Product. A copy whose metadata was damaged waited for a command, but its stream had expired. The file stayed forever. | Such copies are reported. `copyWithoutMetadataIsDeletedAfterItsStreamExpired` |
| 62, 63, 87, 95, 124, 125, 164, 195, 213, 248, 258, 263, 277 (of 300); 496, 817, 1368 | Both. A Raft group kept destroyed members that nobody could replace. With one of five that costs nothing, and the new check was wrong to refuse it. With three live members of four or five, no further fault was tolerated. The first fix missed three of four. | The group shrinks when that lowers its majority. `dropsFailedMembersWithoutReplacementOnlyIfTheMajorityShrinks` |
| 5, 73, 96, 153, 157, 170, 231, 244, 278 (of 300) | Model. One command created a stream and deleted its topic, so the model never saw the stream that was then deleted. Seed 170 was traced. | Ignore the deletion of such a stream. |
| 449, 568, 807, 809, 989, 1439, 1586, 1634 | Checker. A delivery may finish after the deletion of its copy, but the model then remembered only synced blocks. Topic deletion also removes unsynced ones. Seeds 449 and 568 were traced. | Remember the appended position. |
| 628 | Workload. It deleted its topic under sends that it expected to succeed. | Flush first. |
| 1260 | Harness. A failed fsync ended the process after its fault was over, and nothing restarted it. | Restart on that exit. |
| 2195 (of 3078) | Product. Raft refused to remove a wiped voter while another member was down, so the broker's new disk was added first. That disk was lost too, which left two voters of four: the shard never had a leader again. | A group adds no member while it has a retired one. Only the seed guards this; it has no scripted test yet. |
| 268 (of 2,000) | Check. Repair moved one stream per second for ten minutes, as configured, but the progress count left out rack repairs. | Count them. |

The first row also changed `DiskChecker`. No protocol can stop a Delete that is already in flight, so a broker that was unlisted
before may delete its listed copy while it is not marked complete and a majority of the others holds the end. In exchange, every
replica that is marked complete must now hold the end.

A profile of 150 seeds was again flat: apart from the event loop, the largest part was applying Raft entries, at 10%.

Three of the seven surviving mutations were run again, for up to 150 seeds. `fenced-replica-keeps-reporting` failed seed 5 and
`fence-outlives-deletion` seed 24. `cut-off-replica-redirects` survived, although `PEER_ISOLATION` was added for it.

## A checkpoint skipped an fsync (seed 870)

A data file was cut, salvaged and filled again from another replica, with the new blocks still only in
the log. Damage to the catalog then brought back the entry with the old, full size, and replay restored
the file to exactly that size. The checkpoint saw no growth, skipped the file's fsync and dropped the
log, so the next power loss cut the copy again. It was detected as damaged, but metadata had counted it
as complete. A checkpoint now always syncs a salvaged file
(`DamageTest#salvagedFileThatReplayRestoresToItsCatalogSizeIsSynced`).

## An idle stream outlived its topic (seed 9205)

A coordinator sends the Delete of an open stream a few times from memory, and afterwards only in
answer to a report. An idle, healthy leader sent no reports. If the Deletes were lost, or the
coordinator changed before it sent any, the stream stayed on disk (seeds 9205, 52104, 58356, 178040)
and its consumers never learned of the deletion (58022, 104329, 108270, 142464, 158124). An idle
leader now reports every 30 s (`ReplicationTest#idleLeaderReportsRarelySoThatALostDeleteIsRepeated`).
Its deletion fences the followers, which then report too. With only that change, all nine seeds pass,
and each trace is identical to the failing one up to that report. In this rare case a consumer thus
sees `TOPIC_NOT_FOUND` about 30 s late.

## A topic was created without a live majority (seed 100508)

Of four brokers, one was destroyed and one was down with a wiped disk. Just after a partition healed,
the coordinator still saw the third as dead, although it had voted. Placement fills a replica set with
dead brokers if it must, and chose the two lost disks. The stream could neither commit nor be closed, so
the new topic never served. Creation now answers `UNAVAILABLE`, which clients retry, unless a majority of
a stream's replicas is alive (`RequestTest#topicIsCreatedOnlyWithALiveMajorityOfReplicas`). A broker that
has lost its disk but is not yet seen as dead still counts as alive.

## Readers that never finished

| Seeds | Cause | Change |
|---|---|---|
| 74097 | Product. A group of five had one destroyed and one isolated voter, and shrank to three. It removed the isolated voter first. A second broker was destroyed before the next step, which left two voters of four for good, although three brokers ran. | The voter with the longest downtime is removed first (`FailoverTest#shrinkingGroupRemovesVoterWithLongestDowntimeFirst`). This is a heuristic: a group that has shrunk to three still cannot survive two more losses. |
| 114298, 122093, 176712, 190068 | Harness. A follower's copy of an open stream was truncated. Its remaining blocks passed `CopyAudit`, so the loss counted as repaired before the recovery had closed the stream. A loss on a second broker then left one copy that could answer a fence. | A loss stays unrepaired while an open stream has a copy that a restart found damaged. |
| 196210, 109860 | Harness. Bits were flipped while no stream listed the destroyed broker, but the restart came seconds later. By then a new stream listed both brokers, and so lost one of its two copies. | Once a broker has been destroyed, flipped bits crash the process at once. |
| 60994 | Harness. Two of four registered brokers were destroyed, because five that could not register yet counted as survivors. A third restarted, and had no majority of witnesses, although its Raft groups had a majority. | Only brokers that have joined count, as for seed 86508 below. |

In the second and third rows a stream lost two of three copies, and correctly stayed unavailable.

## Late acknowledgements and unfinished final sends

Two causes were in the broker. A hung disk kept the unsynced bytes above the memory limit, so the
broker stopped reading its produce connections but still sent heartbeats. Its streams had moved, and
producers waited 38 s for a rejection (seed 22208). A broker without a working leader now keeps
reading. A group of five with two voters down removed the one that later returned and kept the
destroyed one, so the next disk loss left two of four for good (16153). The longest downtime now goes first.

Three were in the harness. The audit counted a lost copy of an open stream as repaired, and admitted
a second loss (108413). A broker that had never joined counted toward the three that must remain
(86508); two of four registered brokers were destroyed before either was marked absent, and the other
two could never confirm their disks. The failover deadline counted a restarted broker as healthy
while I8 made it wait for a witness that was down (114372, 16876).

## A new topic listed a destroyed broker (seeds 159294, 98858)

With two live brokers, the third replica of a new topic was chosen among the dead ones by rack and ID: a
broker that was destroyed long ago, not the one that had just gone down. Damage to one of the two
copies then cost the stream its majority. Creation now prefers the broker that went down last
(`RequestTest#newTopicWithTwoLiveBrokersListsTheLastFailedOne`). That is a heuristic. `LossBudget` checks
for streams that list a destroyed broker only when a fault starts, so it can still admit such a loss.

Two more stalled the final sends. A stream start that was delayed on an old connection moved the
follower back to it, so its coverage notice was lost and an Open never completed (184668). A follower
that moves now closes its previous connection, and the leader dials again if it still used it. A
recovery with too few usable brokers ranked a restarting broker, last seen draining, below a destroyed
one; the leader's disk was lost at the same time, which left one replica of three (125480). The
draining flag now counts only while the broker is alive. With no better candidate, a new stream can
still list a destroyed broker.

## Two campaigns of 200,000 seeds

The first, on the commit "Leave a wiped peer out of the majority of witnesses", had 60 failing seeds.
All were stalls or missed deadlines; none lost, repeated or reordered a record. Their causes are the
sections above: seven product faults, and errors in the harness's accounting of losses. Seed 41591 was
one of the latter: a second copy of an open stream was damaged before the first was repaired. The
second campaign, on `46ed25f`, used mostly the same seed numbers and had no failure. The fixes shift
schedules, but a campaign on new seed numbers is still to be run.

## A campaign on new seeds, with consumer groups

Seeds from 1,000,001 ran on 100 machines, of which 78 had finished their 2,020 when the run was
stopped for the fixes. Five seeds failed, all by a delay.

| Seeds | Cause | Fix |
|---|---|---|
| 1113336, 1167885 | The wait for a third replica, after a follower's incarnation was unknown | See [seal-protocol](seal-protocol.md) |
| 1084086 | The same wait, for a broker that had returned twice with a new disk, each time between two resends of the fence | A replaced disk is not awaited |
| 1031479, 1061863 | A lost Delete is repeated when the broker reports that copy. It reported 128 closed copies per 10 s, and held over a thousand. | 512 per 10 s. A week of data at the peak then takes about two minutes, and 1 to 2 kB/s. |

The next campaign, from seed 2,000,001, had two failures in 204,000 finished seeds.

**2149709.** A coordinator counted a broker's downtime from its own start. A broker that had just joined
took over the shard during the wait for a third replica, so keys waited 29 s in all. The options are in
[seal-protocol](seal-protocol.md#a-coordinator-on-a-new-process).

**2179536.** A handoff's target had been wiped 0.4 s earlier, and its Open copied the whole table at 35
bytes per round trip. The first guess, that the old disk had prepared and the new one had not, was wrong:
the plan was made after the wipe. A recovery had already listed the new disk as a follower of the source,
and a Prepare completed at once on any replica of the source, although this one was still copying the
table. A Prepare could also complete by copying from such a replica. It now carries the position at which the
source began to own the interval, and needs coverage through it. Coverage above that position would be a
stronger test, but it is recorded only once per tick, so a healthy replica would have copied a table that it has.

## The two machines that did not finish

Their seeds, 2014001 to 2016000 and 2084001 to 2086000, were run again on the same broker code. All 4,000
passed, and the slowest took 17 s of CPU. They averaged 366,000 and 345,000 events, within the 331,000 to
369,000 of the other machines. Those had taken 167 to 420 s for 2,000 seeds, with a median of 290 s, so the
two were most likely the tail of that spread, and about a third of the campaign's core-hours was idle.
Campaigns now have a time limit, and report a seed that has run for 60 s.

## The simulator's speed

The profile is flat: 15% in the simulated runtime, 12.5% in the cluster model, 2.6% in the checkers, 4% in the
collector, and most of the rest in the product. Seeds 2085501 to 2086000 ran once per row, at the same time,
each row with 6 threads on its own 6 cores of a busy 32-core machine. All 500 trace hashes of the first and
last row are equal.

| Variant | CPU seconds | Seeds per core-minute | Without warm-up |
|---|---|---|---|
| Before, `-XX:+UseParallelGC -Xms512m -Xmx8g` | 897 | 33 | 52 |
| `-XX:+UseParallelGC -Xmn4g -Xmx12g -XX:+UseCompactObjectHeaders -XX:+UseTransparentHugePages` | 871 | 34 | 50 |
| The same, with the changes below | 816 | 37 | 60 |

The last column counts only the seed threads, in the last 300 seeds. The JVM options gain nothing beyond the
noise, so `bin/simulate` keeps its own. The changes were not measured separately; these are their shares in
the profile: a separate queue for events with short delays (6%), skipping streams without records in the
searched positions (3%), an index of streams by topic (1%), and reusing the views of closed streams (3%).
Compilation and slow early seeds cost each JVM over 200 CPU seconds, so few long processes are cheaper than many short ones.

## The first clean campaign on new seeds

With both seeds fixed, and the changes for overload and speed merged, three runs of new seeds had no
failure: 14,469 at `6963d50`, 42,083 at `0ba8f25`, and 219,374 at `e2cdc25`. The last took 56 core-hours,
because a time limit ends all machines together. The campaign before it, at `10c06ee`, had taken about 97.
