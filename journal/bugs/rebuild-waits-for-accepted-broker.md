# A rebuild waits for a broker whose loss is accepted

**How it showed.** Seed 40611013 at d586929a restores a lost site, damages broker 1's shard logs, and destroys broker 0. Shard 0 then reconciles for the remaining 280 s, and waits for broker 0.
Every `declare-lost 0 --accept-data-loss` ends with `ACCEPTANCE_TIMEOUT`, and the shard keeps proposing that same command. No answer was wrong.

**Cause.** Not found. `ReconcilingCoordinator.getAwaitedBrokerIds` keeps broker 0. One guess is its last branch, which adds dead brokers while a copy lags, whether or not they are declared lost.
Another is a replica with a disk ID that the declaration does not cover. It is unknown whether 0.4.0 has the bug, because the seed's schedule differs there. Commit 0065b53f changed this code.

**Fix and test.** None yet. `bin/simulate --seeds 40611013 --trace` replays it at that commit.
