# Only 256 streams of a lost archive were reported, and the resends of the others were dropped

**Found by** an independent model tester, on real processes.

**How it showed.** The store of 600 released streams was lost for good. After the proposed acceptances had exited with 0, the health was `ok`, and 340 resent records got `DUPLICATE` although they existed nowhere.

**Cause.** `ManifestAudit` had seen that every manifest was missing, but passed on only 256 released streams, and found the next ones an hour later.

**Fix.** It passes on all of them. The health still lists 256 per shard at once, and names further ones as those are given up, so an acceptance exits with 0 only after the last.

**Test.** `LostArchiveTest` fails without the fix.

**Cost.** Each missing stream takes one Raft entry, and is checked again and again until it is put back or given up. Each broker runs at most four of those checks at once, and the check before a release queues behind them.
The operator repeats the acceptance once per 256 streams of a shard.

**What remains.** The health has no finding for an unfinished audit, and a new coordinator knows only the damage that its predecessor has committed. Until its own listing of the manifests succeeds, an acceptance of that damage exits with 0, and resends for the other streams get `DUPLICATE`.
That does not need 256 streams. `LostArchiveTest#acceptanceCoversTheStreamsThatAnEarlierCoordinatorLeftUnchecked` shows it with 100 and a failing listing, and is expected to fail. No fix was attempted.
