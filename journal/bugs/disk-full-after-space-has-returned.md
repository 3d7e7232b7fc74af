# A send fails with DISK_FULL although one disk at most was full

**How it showed.** Seed 25611026 at d586929a, an upgrade of four brokers, violates promise 5's deadline. Broker 0's disk was full from 80.2 to 83.5 s. At 84.43 s, broker 2 refused a record with `DISK_FULL`, as not stored. Nothing was lost.

**Cause.** Not proven. `DiskAdmission` refuses records if one replica is known to be full and no majority is both reachable and writable. The leader's stream on the brokers 2, 0 and 1 was just being closed, and broker 0 had refused it 50 ms earlier.
A stale full flag beside a follower that no longer counts as reachable would give this answer. That rule is older than 0.5.0.

**Fix and test.** None yet. `bin/simulate --seeds 25611026 --trace` replays it at that commit.
