# Old disk detection (I8)

The first design, with witnesses and timeouts, lost acknowledged records. It is described first, as it was
written. [Lineages](#second-design-lineages) replaced it.

## Problem

A disk that is restored from a backup looks valid, but has forgotten votes and acknowledgements. Only
a peer that has seen a higher sync counter can tell. Waiting for every peer is safe, and makes one
dead broker block all restarts. The choices below were reasoned out and then tested in `OldDiskTest`;
no alternative was measured.

## A refused connection is not silence

A refusal proves that the peer is not running, so it is tempting not to wait 30 s for it. But the
peer's disk may hold the only evidence. Brokers A and B commit a write while C is down; A is restored,
and all three are started a few seconds apart. If A and C count B's refusal as silence, they elect a
leader without the write. That start order is the ordinary one after an outage, so a refusal counts
like any other missing answer. With the wait removed,
`restartedBrokerNeitherVotesNorWritesNorServesUntilConfirmed` fails.

The price: when two of three brokers are killed and both are restarted, they confirm each other in
one round trip, but one that is restarted alone waits until the other has been silent for 30 s.

## The 30 s need not start at the restart

Two sources let a restarted broker count silence from before its start:

- The root group marks a broker *absent* once it has been down for 30 s, and clears the mark when it
  returns. An absent broker is not "recently alive". The mark is in the cached registry, so it also
  works when the whole cluster restarts.
- Each running peer lists the brokers that it has found down for 30 s. This works without a root
  quorum. A broker counts as silent only if all running peers that answered list it, so that one
  partitioned peer cannot excuse the others.

Even so every registered broker is asked, and gets 500 ms to answer. The cached registry may be as
old as the disk, so the broker first fetches any newer version that an answer reveals. A peer that
answers from a new disk need not be waited for, and counts neither for the majority nor against
  it. At first it counted against it: with one of four brokers destroyed and one wiped, a third that
  restarted could never confirm its disk, and the cluster stayed down (seed 7006).

## Which majority

At first only a majority of the registered brokers could confirm a disk. With two of four destroyed before
either was marked absent, a survivor that restarted never served again, and the root group needed its vote
to mark them (seeds 60994 and 86508). A majority of the root group's members now suffices too, after the
same 30 s. That accepts no new risk: had the broker not restarted, the same members would have marked the
same peers absent at the same time. Accepting exactly half of the brokers would not help when five of nine
are destroyed, and would let one of two confirm itself.

## Disk IDs

- The effective disk ID is in the membership state log, next to the storage's disk ID under which it
  was written. Raft logs are named after the effective ID, so one durable write voids all of them.
- A directory without a membership is confirmed too, unless this process created it: it may be a
  backup from before the formation. Giving it a new ID would be simpler, but two of three founders
  that crash during formation would then leave no quorum.
- The registry lists each broker's retired disk IDs. One that returns takes a new ID, so its counter
  need not be remembered.

## Witnesses

Every control frame carries its sender's counter, which is recorded before the frame takes effect.
Once a second, and right after a peer's link goes down, a broker persists its table and sends its
first-hand values to the next two live brokers. Gossip to everyone would add little, since a
restarted broker asks everyone. Each such write raises the writer's own counter, so an idle cluster
keeps writing about once a second per broker. That write also reveals a hung disk on an idle broker.

## What is not detected

- A rollback whose only witnesses stay unreachable for 30 s, or have lost their own disks.
- A rollback of writes that no peer has heard of, or whose witnesses all lost power within the second
  before they would have persisted the counter.

At first a delayed data plane acknowledgement of the previous process could still be read after the
peer had answered the restored broker, and commit a block that the disk no longer held. A witness now
closes its replication connection to the requester before it answers, as it does on control links.

## Second design: lineages

"What is not detected" above was a list of ways to lose acknowledged records, and all were reproduced on real
processes: restore one disk, pause the other holder for 30 s, and 1,000 records were gone with health `ok`. The
20 s wait of a recovery had the same flaw. The wrong guess was that a timeout was the price of availability. Most
restarts are not reboots, and need no peer at all.

### The proof

A sync counter in `/dev/shm` shows that a disk has lost nothing within one boot. The counter alone is not enough:
after a restore, two copies of a directory can reach the same counter with different writes. Each process
therefore also writes its incarnation as the first record of its first group.

The design asked for a verified flag per replica, written before the first write. Making incarnations consecutive
within a lineage made the flag unnecessary: a copy is verified if the incarnation that its stream names lies
between the lineage's ID and the present incarnation. Nothing is written, so a second restart has nothing to get
wrong. A later incarnation of the *same* lineage may still join a stream, against the design's letter, because it
provably forgot no fence. Otherwise each kill would have cost a recovery of the streams opened during it.

### Raft: a flag or a new member

| Option | Result, on paper |
|---|---|
| The same member, unverified until it has caught up with a verified majority | With five voters, its old process may have voted in a term that only the candidate knows. It then votes again in that term, and a delayed first vote elects a second leader. |
| **A member is (broker, disk, lineage)** | The old member has simply crashed for good, so Raft's own proof applies. |

A leader replaces the old member by a learner in one entry, and promotes it. If too few old members are left, a
candidate needs the vote of every disk, and its first entry names the responders. That ballot skips a random count
of terms, since all logs may have forgotten one. The design's joint commit of membership changes was not built: a
new leader cannot know that the old majority had the entry, and would wait for it. The ballot asks the learners,
the members of uncommitted configurations and the brokers of the placement instead. After a known rollback it asks
all brokers, and `/dev/shm` also remembers their count, for a backup that is older than the cluster's growth.

One case remains open by construction. If a majority of an earlier configuration is restored *and* rebooted, and
no broker that knows the later one is reachable, their state equals that after a site's power loss. Asking every
registered broker would narrow this, but would make one missing machine stop all shards.

### What was found on the way

| Finder | Fault in the first version |
|---|---|
| Rereading | A restored disk used to take a new disk ID, which voided the marks of its closed copies. Now it keeps the ID, so the streams that it lacked were never repaired, and its marks could justify deleting a good copy. `LineageCheckDriver` asks each new lineage about them. |
| Raft simulation with restores, 5 of 3,000 seeds | A leader that had removed itself held the longest log, refused every candidate, and did not campaign. One of the five was the test's own bound on idle entries. |
| [Spin](lineage-models.md) | An uncommitted removal hid a voter that held a committed entry. |
| Review during the modelling | A voter that did not yet know a declaration could still form a majority with the declared disks. Votes now need equal declarations. |
| The same | `declare-lost` of the only holder, beside a disk that was known to be restored, lost records without the flag. |
| Simulator | The command retired the disk that the broker was running on, if another was registered. |
| Audit | One flipped bit in the middle of each broker's log gave all three a new disk ID, and dropped every copy of the metadata. A damaged disk now keeps its ID and its intact state logs. The log still ends at the damage: correcting a single bit through the checksum would miscorrect 0.2% of larger errors in a 1 MiB frame. |
| Audit | In the open case above, the restored side crashed with an index error after the partition healed. Its leader now stops with a clear message. |
| Independent review | A shard whose voters were all restored, beside a broker that was not, reused stream IDs. That now needs acceptance, and reconciles its streams. |
| `OldDiskIT` | A wait that was a second old made the command demand `--accept-data-loss`. |

The rule was meant to go into the Spin model first. The model was written beside the code and finished 12 minutes
after it was merged, so its counterexample was on main for about 25 minutes.

Deleted: `DiskConfirmation`, `Witness`, `SyncCounterTable`, the counter in every peer frame and acknowledgement, the
change of disk ID after a restore, and both timeouts. The witnesses' write once a second had also revealed a hung
disk on an idle broker, so `DiskProbe` keeps that write.

## After a fork by restored backups

The audit restored the three founders of a six-broker cluster to backups from before its growth, on rebooted machines and
behind a partition. They cannot know of the later brokers, so they continue alone. The healing showed the first two of these defects.

- The fork's leaders had announced jumped terms. Brokers route to the highest announced term, so one shard stayed
  unreachable after the fork had stopped. Accepting lower terms would have changed routing in every failover. Instead, a
  leader treats an announced term like a term in a message, and its successor exceeds it.
- Any leader that found a conflicting committed entry stopped, so a healthy broker could stop too. A fork knows no member of
  the other side. A leader that saw the follower's disk in an earlier lineage now ignores that follower and continues. One
  that has restarted or joined since then still stops. Two of three runs showed that when only two of the three restored
  directories were emptied, so the manual says to empty all of them first.
- A review then traced a third defect: a snapshot from the fork could replace a healthy follower's committed log, since
  only entries were compared. A fork always starts with a jumped term, so a snapshot now lists the jumps in its history.
  A follower refuses one whose jumps differ from those of its own committed entries.

## A watermark that outlasts reboots

The case that "remains open by construction" needed no growth of the cluster. In seed 9640821, a shard moved from brokers
0, 1 and 2 to 1, 2 and 3 while 0 was down. Broker 2 was declared lost, and 1 was restored and rebooted. Brokers 0 and 1 then
elected a leader without 3, and without any acceptance. The failure had been filed as "after an accepted loss", which was wrong.

| Option | Result, on paper |
|---|---|
| Every unanimous ballot asks every registered broker | One machine that does not return from a site's power loss stops all shards. A backup from before the growth still forks. |
| Detect a restore by inode numbers or change times | It misses volume snapshots, and a hard-linked backup changes the times of the original. |
| Demand a command whenever all members were restored | It needs the same detection, and breaks the released restore procedure. |
| **Remember the version and broker count of the cluster state in a file on the machine** | A placement is committed in the root group before a shard follows it, so a lower version reveals every backup that can hide a member. |

The watermark is raised only after the state is durable in the data directory, or a power loss would look like a restore. It falls
when the root group's leader announces a lower version, or an accepted restore would need the command after every reboot.
Two limits remain. A member that loses power in the milliseconds between acknowledging a change and syncing the file has no watermark
for it. A machine that is rolled back as a whole has none either; no protocol can tell that from a power loss.

Seed 9315304 had two causes. A ballot among one voter, one lost voter and a learner made the first the sole voter, which
committed entries on its disk alone. The simulator then destroyed that disk, because its oracle assumed two holders for every
committed entry. A ballot now adds a second responder, and a leader no longer removes one of two voters.

## Joint consensus after all

The design asked that a majority of the old voters know each change, and the first version left that out. Once the
Spin model allowed more than one undetected fault, it found why. Of four voters, two committed the removal of a third with the new
majority alone. Both were then declared lost. The other two still counted four voters, saw no lost majority, and continued without the flag.

While a change is uncommitted, commits and majority ballots now need the previous voters' majority too. The feared cost was real but small:
a candidate may not know that its change is committed, and then waits for a removed voter whose log is longer (1 of 2,500 seeds of the Raft
simulation). Vote responses therefore carry the commit index. With that, 4,000 seeds of each simulation pass.

The model's second counterexample had a learner hold the only copy while no survivor knew of it. A leader now adds a learner only
once a majority of the voters holds the placement durably, which also puts it into their watermarks.
