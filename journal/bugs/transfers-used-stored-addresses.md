# A recovery never finished after a change of address

**Found by** two independent model testers, as a restore of snapshots on new addresses that never served. No restore is needed: a power loss
after which the broker with the longest log has a new address hung in 3 of 3 seeds.

**Cause.** `BlockFetcher` and `BlockRepair` dialed the addresses in the copy's stored descriptor. `CoverageFetcher` and `ScopeRebuilder` kept those of an
operation for as long as it ran.

**Fix.** Callers name a broker, and `TransferClient` looks up its registered address for each request. The handshake names the broker too, so another one
that has taken the address refuses. A prototype that used the addresses of the latest `Copy` command repaired only recoveries.

**The hang with the original hosts.** With their `/dev/shm`, the snapshots count as truncated, and each acceptance timed out while the shard reconciled. The rebuild copies the longest log through the same
`BlockFetcher`. On real processes, that variant hung before this fix, and passed with it and no other change (one run each).

**A second bug.** A wiped broker at a new address exited after 15 refusals that called its predecessor alive, and systemd does not restart it.
That word came from gossip, which with a peer timeout of 8 s outlasted the refusals. Each such refusal now needs a new frame from the predecessor, which the registry's leader probes.

**Tests.** `AddressChangeTest`, `FormationTest#wipedBrokerAtANewAddressWaitsWhileGossipListsTheOldOne`, and the random fault `ADDRESS_CHANGE`.
