# A broker at a stopped broker's address acknowledged for both

**Found by** an independent model tester, as `reused-address-counts-one-follower-twice`. Commit ab1abc30 has it too.

**How it showed.** Broker 1 was stopped, and broker 2 restarted at its address. A leader with a slow disk acknowledged 20 records that only broker 2 had fsynced. After a kill of the
leader, 19 were gone, with health `ok` and no `DATA_LOST`.

**Cause.** A leader credited each acknowledgement to the follower whose address it had dialled, and no frame named that follower. The recovery then rightly took the shorter, verified log.

**Fix.** The handshake of a replication connection names its recipient, and any other broker refuses it.

**The same mistake elsewhere.** `CoverageRepair` took a reply from an address as proof that a required broker has no producer state, and now names that broker too. Other transfers
ask for blocks, commits or coverage that prove themselves, whoever sends them. The control plane already names its recipients.

**Test.** `ReusedPeerAddressTest`.

**Cost.** One field in the handshake, within wire version 3. A stream that lists an outdated address runs without that follower until it is replaced.
