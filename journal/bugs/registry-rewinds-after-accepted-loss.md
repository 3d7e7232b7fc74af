# The registry went back to lost disks after an accepted loss

The [loss runs](../loss-simulation.md) found this: seeds 30010793, 30011191 and 30010859 at commit `b338c3d7`.

**How it showed.** All members of the root group were lost, and the operator accepted that. The survivor had replaced its own disk in an earlier incident.
It won the election, but no broker ever registered again. Metadata stayed unavailable, or redundancy did not return.

**Cause.** The root group continued from its longest log, which was only the first entry, and raised that old registry's version by the term.

- If the result exceeded the cached version, every broker adopted the registry of the cluster's formation. It did not name the leader's present disk, so all brokers, the leader
  included, took the leader for down, and sent it no registration. Later brokers and all modes were forgotten too.
- If an earlier acceptance had raised the cached version further, every broker ignored the group's changes (30010859).

**Fix.** A cached registry is a committed one, so a new root leader continues from its cache if that is newer than the log (`RootService.createNextState`). The election after an
accepted loss has heard every broker, and each frame spreads the newest version. A leader on an unregistered disk sends its registration to itself.

**Test.** `LostRootTest#registryContinuesFromTheCacheOfASurvivorOnALaterDisk` and `#replacedDiskWithTheLastLogRegistersItself`.

**A fork with the same cause.** Seed 30021162 at `a1434e10` halted a broker because two had committed different metadata. The rewound registry named only disks that were declared lost for the
two brokers with a shard's logs. An emptied broker that had just registered therefore asked neither, and won the shard from its first entry. `MemberlessRootTest` shows that halt at `a1434e10` (its seed 3; seed 2
stays unavailable), and passes with this fix. A first version of the test passed at `a1434e10` too: if all emptied brokers register at once, they take over the root group and register the survivors again.

**Cost.** One more command after an accepted loss. A command's version now only has to rise, instead of rising by exactly one.

**Wrong guess.** The seeds were first taken for [a shard without members](memberless-shard-names-no-broker.md), which has the same finding in health.
