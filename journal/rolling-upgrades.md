# Rolling upgrades

## Problem

Each of the first three releases spoke one wire version, so an upgrade stopped all brokers and all Java clients
together. The first write after it made a return impossible. Nobody can do that with 90 brokers and 600 services.

Release 0.2.0 was not written with a successor in mind, and cannot be changed. Three of its properties shaped the design:

- It discards unknown fields, also from the registry that it stores, proposes and passes on.
- It halts on a Raft command of an unknown version.
- It refuses to start on a membership file of an unknown version.

## Who decides the format

| Option | Outcome |
|---|---|
| Each broker's cached registry decides everything | Rejected for state machines. Members learn of a finalization at different log indexes, and would diverge. |
| A command that raises each shard's version | Rejected. It needs a driver, and a state between the registry's version and the shard's. |
| The proposer stamps its commands, and the state remembers the highest stamp | Chosen. The commands already had a version. A shard without commands stays at the old version, which is harmless. |

## Finalization

| Option | Outcome |
|---|---|
| Each broker registers its release, and one command checks the registry | Rejected. A broker that rolls back does not register again, so its entry would lie. A majority that rolled back just after the commit would erase the feature version while shards held new formats. |
| Two steps, with confirmations in the registry | Rejected. Each confirmation would make every broker fetch and write the registry again. |
| Two steps, with confirmations in the leader's memory | Chosen. |

A confirmation means that the broker has stored a membership on which 0.2.0 refuses to start. It holds for exactly one version of
the registry, and only that version's successor can finalize. A broker therefore needs no other rule than "my latest registry
is prepared". Any other change during an attempt costs another round of confirmations, about 0.5 s.

The price is that a broker which stops during an attempt that fails must run once more on the new release before it can roll back.
That is the blocking of any two-phase commit: its disk is the same whether or not the attempt succeeded, and 0.2.0 cannot be taught to ask. An offline command that asks the cluster would only replace
that start. An attempt is now refused while a broker is known to be down, so only a broker that fails at about the same time can make one fail after the preparation.

After the finalization, brokers close their links to old peers. A decommissioned broker of 0.2.0 would otherwise pass on the
finalized registry without its feature version, under the same version number.

## Requests

A hand-written list of new request fields would be forgotten, so the fields carry a Protobuf option. Finding it takes
reflection. A client searches only on a connection to an old broker, and a broker only before the finalization.

## Tests

A simulated old broker is the new code with the old version numbers, and would read anything. The simulator therefore parses what is stored and
sent with the released schema. It does not see a change of behavior that keeps the format, the storage's own files, or new
fields of responses. Only `RollingUpgradeIT` and the audit run the real old code.

The first 40 seeds found one error (seed 25,000,033): a broker confirmed any preparation, also that of a release newer than its own.
Release 0.2.0 ignores the field, so this would have mattered only in the next upgrade.
At commit fe9284bd, the first 130 seeds were clean, with 811 upgrades, 235 rollbacks and 106 finalizations.

A review of the state machines found what the schema cannot: a change of `Timeline.rebaseLine`, which group commits apply, would have
let members of different releases diverge after a restore. That method has the released rule again. Code in `protocol` can be part of a replicated state machine.

## Runs with the real release

The schedule `rolling_upgrade` runs nine brokers with about 4,500 records/s and continuous splits, merges and handoffs. These two
runs shared a 32-core machine with builds and other tests, whose load average exceeded 90 during the second.

| Clients | Stored records | Splits, merges, handoffs | Violations | Longest delivery in planned steps | During faults |
|---|---|---|---|---|---|
| 0.2.0 | 2,514,037 | 1,274, 1,357, 2,019 | None | 0.62 s | 1.32 s |
| Commit 6258e2d4 | 1,929,639 | 671, 753, 1,371 | None | 2.03 s | 1.91 s |

Two more runs, at commit 8a0cf9fc, ran side by side on an otherwise idle 32-core AMD EPYC machine:

| Clients | Stored records | Splits, merges, handoffs | Violations | Longest delivery in planned steps | During faults |
|---|---|---|---|---|---|
| 0.2.0 | 1,348,935 | 763, 852, 1,650 | None | 1.11 s | 1.26 s |
| That commit | 1,349,447 | 852, 941, 1,603 | None | 0.47 s | 1.06 s |

The first misses the target of 1 s by one measured record, during the upgrade of a whole rack. Its cause is not established.
It is probably no wait of the protocol. A simulation drained, stopped, started and activated each rack of nine brokers under 100 records/s and continuous splits, merges and handoffs. In 100 seeds each, the longest
delivery took 200 ms with the code of 0.2.0, and 170 ms with commit 47f06cc3. That simulation mixes no releases, and lacks the likeliest cause: three JVMs that start at once, and take keys while their code is cold.

A fifth run, at commit e15ad8c4 with clients of 0.2.0, stored about 2.7 million records without a violation. The load average was 100 to 150, and brokers logged pauses of up to 0.56 s. In planned steps, 17 measured records took over 1 s, and
at most 2.87 s. All were in upgrades of whole racks again, and none in upgrades of single brokers.

A sixth run, at commit 884e00cf with clients of 0.2.0, had no violation either. Planned steps delayed records by at most 0.79 s, and a partition by 1.3 s.

An earlier run was void, because its workload ended before its steps. The schedule now drains a rack's brokers concurrently.
`stale_survivor`, `two_replaced_disks` and `retries_after_losses` each passed once with some brokers on 0.2.0.

## What remains

- The loss seeds do not mix releases, and no run restores a whole cluster in mid-upgrade.
- A client's channel through a forwarder does not learn its leader's wire version, so it cannot send new produce frames.
- A request that needs a new broker fails on an old one, although another broker of the cluster may be new.
