# `safe-to-stop` counted a rebooted broker that could not vote yet

**Found by** an independent model tester, on real processes with slow fsyncs (`safe-to-stop-counts-rebooted-voter`).

**How it showed.** In a rolling reboot, `safe-to-stop --wait` allowed the next stop as soon as the rebooted broker was alive. After that stop, 16 of 17 shards had no coordinator until the stopped broker returned. That breaks P10.

**Cause.** A rebooted broker is a new Raft member. `RaftHealth` counted its predecessor as a working voter, because the broker was alive on the same disk. It also judged only the latest membership,
although an uncommitted promotion needs a majority of the previous voters too.

**Fix.** A follower counts only if it has answered the leader since its broker's present process became alive. A stop must leave a majority in each membership that a commit needs.
A timeout on the follower's silence was rejected: it misses a fast reboot, and reports slow followers of a healthy cluster.

**Tests.** `StopAfterRebootTest` has one test for each cause.

**Cost.** After any restart, health reports the broker's shards as under-replicated until it has answered each leader's next heartbeat.

**What remains.** This is known only from reading. The leader does not know whether its followers have learned that a promotion is committed. It sends that at once, so only a stop of the leader that overtakes those messages can still block an election.
