# A follower never caught up while the disks stayed saturated

**Found by** an independent model tester, as `known/K20` and the audit's schedule `overload 1 3`. Health was still `under-replicated` 200 s after an outage of 30 s.

**Cause.** Leaders admit records at the rate of their fastest majority. An equally fast third disk needs all of its bandwidth for those, so its backlog stays.

**Fix.** A follower whose missed blocks have saturated its disk for 3 s says so in its heartbeats (`CatchUpMonitor`). Each of its leaders then admits a sixth of its own
disk's bandwidth (`CatchUpThrottle`), in the usual equal shares per topic. The limit comes from the leader's disk, so a slow follower cannot lower it, and a hung one sends no request.

**Test.** `OverloadTest.followerCatchesUpWhileTheDisksStaySaturated`, after a restart and after a pause of 8 s. Without the limit, neither recovers within 90 s. With it, they take 16 and 19 s of virtual time.

**Cost.** Meanwhile three leaders take half of the disks' bandwidth, and a single one a sixth. A quiet topic may wait up to 25 ms longer. A follower with a sixth to a half of the others' bandwidth
can keep the limit in force for as long as it lags, or until a spare broker replaces it.

**Failed attempts.**

- Ending the request 1 s after the last missed block arrived. The follower's disk held up to 3.6 s of writes, during which it reads nothing, so the request never began.
- Deriving the limit from the log's backlog limit. That includes the fixed cost of commits, and was 2 to 3 times too high.
