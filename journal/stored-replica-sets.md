# Stored replica sets

## Problem

In 0.4.0, a leader drew its followers from two brokers per rack, at its own index ([the earlier decision](replica-sets.md)). One unusable broker shifted all later indexes, and the layout of keys ignored followers.
On 90 brokers, a group's worker with half the keys therefore read from all 30 brokers of its rack, and most handoffs copied producer state.

| Placement, for half the keys on 90 brokers | Sources of a worker |
|---|---|
| 0.4.0, or fixed sets alone | 30 |
| Sets with adjacent keys, and slices by leader address | 30, if the addresses sort by rack |
| Slices by set | 15, or 16 where a slice ends inside a set |

The first two rows come from the review of 0.4.0, and `SliceLayoutTest` counts the last.

## Forming the sets

`ReplicaSetPlanner` is a pure function of the previous sets and the brokers. The registry's leader runs it in the same version as the change that calls for it, so the sets always cover every broker.

| Option | Result |
|---|---|
| Line up the brokers by rack, and cut the line into three rows | It gives the highest total weight, but at 91 brokers every broker is in several sets, and one more broker changes all of them. Rejected on paper. |
| Disjoint sets, with the remaining brokers as spares | One of four brokers would idle. Rejected on paper. |
| **Disjoint sets, of which a few form a pool with the remaining brokers** | It reaches the highest total weight in the twelve shapes of `ReplicaSetPlannerTest`. Replacing one of 90 brokers changes one set. In 6,000 random changes, none altered more than three disjoint sets. |

A pool's brokers take turns: four brokers of one rack form four sets of weight 1/3, and racks of 2, 1 and 1 form two sets of weight 1/2.
The first version planned again from the disjoint sets in each term, and the random test found a pool whose sets then changed without a cause. Valid sets are now kept as they are.

A broker that is down or drained changes no set. Rebuilding the sets during the outage of a rack would move every key twice, so only `declare-lost` and a decommission remove a member.
Until the finalization, the registry stores no sets. Every broker derives the same ones from it, new streams use them, and no stream moves for their sake.
Without derived sets, the first broker of a returning rack would get a replica of every stream during a rolling upgrade, because `FollowerBalance` is gone.

## Temporary followers

A temporary follower is the least used of four random brokers. The least used of all brokers would be the same one for all recoveries of a rack cut, which see the same counts.
Repair uses that choice too, and not the sets, so a lost broker's closed streams spread over its rack.

A return is a paced handoff. It creates a loop that 0.4.0 did not have: a disk that is slow only under load, or a broken link to the leader, would lose and regain its streams every few seconds.
`ReturnBackoff` therefore waits 10 s, and doubles that up to 320 s. In `ReplicaSetPlacementTest`, such a disk causes 11 handoffs in ten minutes.

## Machines

| Default machine ID | Verdict |
|---|---|
| None | A forgotten setting silently puts a quorum on one machine. |
| `/etc/machine-id` | Cloned images share it, and containers lack it. |
| The host within its rack | `cluster up` would count as three machines, and keep only two working replicas while a rack is down. |
| **The advertised host** | It needs no setting on ordinary machines, and no finalization. Pods need `machine-id`, which the Helm value `shareNodes` sets. |

The limit is one replica per machine, two in a cluster of two machines, and none on a single machine. It counts registered machines, not running ones.
With three machines of which one is down, a stream therefore keeps its dead follower instead of taking a second broker of a surviving machine, whose two acknowledgements would be one disk controller's.
The price is that such a stream needs both remaining replicas, as in a cluster of three brokers. Raft groups prefer different machines, but five members on three machines cannot avoid sharing.
Closed streams that already share a machine, because the ID was set later, are not copied apart.
