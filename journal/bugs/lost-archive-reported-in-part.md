# Only 256 streams of a lost archive were reported, and the resends of the others were dropped

**Found by** an independent model tester, on real processes.

**How it showed.** The store of 600 released streams was lost for good. After the proposed acceptances had exited with 0, the health was `ok`, and 340 resent records got `DUPLICATE` although they existed nowhere.

**Cause.** `ManifestAudit` had seen that every manifest was missing, but passed on only 256 released streams, and found the next ones an hour later.

**Fix.** It passes on all of them. The health still lists 256 per shard at once, and names further ones as those are given up, so an acceptance exits with 0 only after the last.

**Test.** `LostArchiveTest` fails without the fix.

**Cost.** Each missing stream takes one Raft entry, and is checked again and again until it is put back or given up. Each broker runs at most four of those checks at once, and the check before a release queues behind them.
The operator repeats the acceptance once per 256 streams of a shard.

## Streams that no audit had seen

A new coordinator knew only the damage that its predecessor had committed. Until its own listing succeeded, an acceptance of that damage exited with 0, and resends for the other streams got `DUPLICATE`.
The same needed no change of coordinator at all: a read found one missing stream, and the other shards had made their hourly audit before the loss.

**Fix.** An acceptance of damage starts an audit in each shard, unless its latest one has seen missing manifests itself. Until that audit and the checks of its findings have ended, the shard reports the acceptance as pending.

**Tests.** `LostArchiveTest#acceptanceCoversTheStreamsThatAnEarlierCoordinatorLeftUnchecked` and `#acceptanceOfWhatAReadHasFoundCoversTheOtherShards` fail without the fix.

**Cost.** One listing per shard for each acceptance of damage and each restore of data directories. In a cluster that has ever had one, an acceptance fails with `ACCEPTANCE_TIMEOUT` while a shard with archived streams cannot make a required listing. The loss is applied all the same.
The audit sees missing manifests only, so a lost Parquet object beside its manifest still shows at its first read.
