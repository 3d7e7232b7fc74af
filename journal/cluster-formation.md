# Cluster formation, placement and leader discovery

## Problem

Brokers get the same list of 1 to 90 seed addresses and nothing else. They must form exactly one
cluster although founders crash, restart or are wiped during formation. Afterwards every broker must
find a shard's new coordinator fast enough that a crash delays records by less than 500 ms.

## Formation

Options, compared on paper; only the last was built:

| Option | Why not |
|---|---|
| Derive the cluster ID from the seed list | A cluster that is recreated on the same addresses would accept the old one's data directories. |
| One founder starts each Raft group alone, and grows it | The loss of that founder in the first seconds loses the cluster. |
| Form once a majority of the seeds has answered | A wiped founder and a founder that never started are a majority of three. |
| **The first seed forms the cluster once all seeds have answered that they have none** | |

The first seed, the *proposer*, draws the cluster ID and places all groups. That is version 1 of the
cluster state. Every broker keeps it for good, because its placements are the first Raft
configurations, and a founder that arrives late bootstraps from them. Brokers pull the cluster from
the seeds, so a founder, a joiner and a wiped broker run the same code.

Three details prevent a second cluster:

- A broker offers its cluster only once its own membership is durable.
- The proposer may form a cluster, send it, be wiped, and form another while its first offers are
  still in flight. A founder that has answered a new proposer process therefore ignores the answers
  to its own earlier requests. `FormationTest#ignoresDelayedOfferOfWipedProposer` fails without this.
- Answers carry a hash of the seed list. With the lists [A, B] and [B], A does not count B as a
  founder, and joins the cluster that B forms.

### Why formation became an explicit step

Release 0.1.0 formed a cluster as soon as all seeds had none. A sole founder has nobody to ask, so the
root group probed it four times a second, and it waited 1 s for such a contact. Both halves were wrong,
as scripts on real processes of that release confirmed: with the other brokers paused, the wiped founder
formed a second cluster and created a topic in it, and a new broker at its address joined the old
cluster. The two brokers have the same configuration and the same empty disk, so no rule can serve both.

| Option, compared on paper | Outcome |
|---|---|
| A `new-cluster = true` setting | It stays in the file, and applies again after a wipe. |
| A marker that a command writes into the data directory | A machine image or an early backup restores it. |
| **A request, `cluster init`, that only the receiving process remembers** | Chosen. A founder's answer carries it to the proposer, so any seed may receive it. |

`cluster up` first seemed to need only a record of the ID after the formation. But the brokers of a second
directory on the same ports would by then have joined the first cluster through their seeds. It therefore
draws the ID beforehand, and configures it as `cluster-id`. Such a broker forms a cluster only for a
request that names this ID, which `cluster init` never does, so the command cannot create two clusters
with one ID.

A client learns the ID from its first control response instead of the handshake. That needed no change
to either network runtime, and every data connection follows such a response anyway.

The first version made a client forget any address that another cluster had refused. The simulator's
address reuse then failed 2 of 400 seeds: each bootstrap address had been foreign at a different time,
and none was left. Bootstrap addresses now stay, and a call fails only if all refuse it in a row.

### Which cluster an empty broker joins

Without `cluster-id`, a broker joined the first cluster that any seed offered. The simulator hid that by configuring the
ID in every run with a second cluster. Without this restriction,
`AddressReuseTest#wipedBrokerIgnoresAnotherClusterAtItsOnlyReachableSeed` failed on 3 of 3 seeds.

| Option, compared on paper | Outcome |
|---|---|
| A majority of the seeds must offer the cluster | A wiped founder of three cannot rejoin while another is down. |
| Every join needs `cluster-id` | Exact, but it stops each 0.1.0 procedure that adds a broker or replaces a disk. |
| Seeds that have no cluster count as agreeing | Two wiped founders would both join a second cluster at the third address. |
| **The offered registry must list every seed** | Chosen. It needs one answer and no timeout. |

The broker's own address counts too, since otherwise a wiped founder of two would follow the other address. A new broker
that lists itself therefore needs the ID, and says so. If every seed has passed to one other cluster, the configuration
equals that of a broker that is meant to join it, and it does.

A broker that has the ID also asks any member of that cluster that connects to it. In two simulator seeds all founders had
lost their disks, and only later joiners held the cluster.

### A status that named no awaited broker

The audit's finding F5 had two causes, which `WaitReportTest` reproduces by pausing the coordinator while keys wait.
A health request failed like a write when its coordinator changed, but the failure became a finding, so no client repeated
it. It is now sent to the next coordinator, for which it waits until the group has been leaderless for 2 s. That fixed the
case of replaced disks. In the case of a reboot, the new coordinator then answered before its own fences had found the
wait. In its first second, a coordinator now holds back a report that has findings. What made the audit's brokers
change coordinators in that second is unknown.

## The root group

Each command of the root group is the whole next state, with one proposal in flight. Deltas would be
smaller, but the whole state makes the state machine trivial and independent of the placement policy
of whichever version applies it. Every peer frame carries the sender's state version, and a broker
that sees a higher one fetches the state from that peer.

The root group holds only where each group *should* be. Each group's leader moves its own Raft
configuration there, adding before it removes, and announces the actual voters. A removed member
keeps its Raft log and its state machine, since one that forgot its log and was added again could
elect a stale leader. The founders of a grown cluster therefore hold stale copies of all shards.

Groups first had three members below nine brokers. On six broker processes, stopping the two
followers of one split child then also took the quorum of that topic's shard. A producer whose
cached route to the healthy sibling named a stopped broker could not refresh it, and timed out after
60 s. Groups now have five members from five brokers on, unless one rack would hold three of them.

## Finding the coordinator

The first idea was to send a report to any member of the shard, which would relay or buffer it. That
needs hop limits, and a request can be lost on a hop that its origin cannot see. Instead the origin
buffers, and a new leader announces itself to every broker, once per election. SWIM and a query to
the members cover a lost announcement. The reports of the last 300 ms are sent again to a new leader,
since the report of a crash usually goes to the crashed coordinator itself.

Virtual time from the fault until the new coordinator has answered a report of every other broker, in
the simulator's default network and disk, with 16 shards and 200 seeds per row. These figures contain
no CPU time. After a pause the brokers start to report at 500 ms.

| Fault | Brokers | p50 | p99 | Maximum |
|---|---|---|---|---|
| Crash | 3 | 3 ms | 31 ms | 38 ms |
| Crash | 12 | 4 ms | 24 ms | 31 ms |
| Pause | 3 | 500 ms | 502 ms | 503 ms |
| Pause | 12 | 500 ms | 560 ms | 968 ms |

## Failures on the way

- A new coordinator believed its paused predecessor alive. A link counts as silent 500 ms after an
  unacknowledged frame, but a follower only answers, so it had none until its own election began. A
  Raft member that gives up on a silent leader now marks that broker as down.
- A broker with a duplicate ID got no error if the ID's owner led the root group: it discarded all
  evidence about its own broker ID, and so never found the leader. It now goes by disk ID.

## Idle cost

Three seeds, the rest joining at once, in the simulator; one run each, measured for 3 s after idle
links had closed. Bytes are frame payloads.

| Brokers | Frames/s per broker | Bytes/s per broker | Connections dialled per broker |
|---|---|---|---|
| 90 | 50 | 2,872 | 15 |
| 1,000 | 22 | 2,308 | 20 |
