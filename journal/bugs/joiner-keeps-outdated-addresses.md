# A new broker never registered if its first registry had only outdated addresses

**Found by** the simulator, in seed 12100191.

**How it showed.** Broker 3 logged "only 0 of 3 brokers are reachable from here" for good, although its seed led all groups.

**Cause.** The seed had just restarted at another address, and the other two registered brokers were lost. It offered the cluster before it had registered that address.
The new broker ignored the seed's own address, because it had no registry yet when the answer arrived. It then dialled only the registry's addresses, and no peer dials a broker that is not registered.
`AddressExchange` asked the seeds only on behalf of a broker that the registry lists at another address.

**Fix.** A broker that its registry does not list also asks its seeds every second. Their answers show their addresses and their newer registry.

**Test.** `FormationTest#joinerWhoseRegistryHasOnlyOutdatedAddressesAsksItsSeeds`.

**Cost.** None.
