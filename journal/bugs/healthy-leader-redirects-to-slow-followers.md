# A healthy leader gives its consumers and keys to its congested followers

**Found by** an independent model tester, on real processes at afd20085 and later. The machine had a load average of 60 to 80 on 8 cores.

**How it showed.** Three brokers served 200 kB/s to 12 consumers. Both followers' outbound links were limited to 5 Mbit/s, and another program kept about 100 ms of packets in their queues. The leader's link had no limit.
Consumers that stayed on the leader lagged by 0.2 s. It redirected the others, which then lagged by up to 47 s, in 3 of 3 runs. In two runs without the other program, most consumers moved to the unlimited broker, and none ended over 3 s behind.

In 2 of those 3 runs, and in one at 20960e1a without the redirects, the planner also moved the keys to a congested follower. They returned after 10 to 47 s. The health named the healthy leader's link as saturated.

**Promises.** Delivery then said that a congested broker redirects its consumers, and [placement](../../docs/design/placement.md#slow-brokers) that a slow broker leads less. Here the only fast broker does both.

**Causes.**

1. `CongestionMonitor` takes the delay of its commits for its own congestion, although they wait for the followers. A follower that leads only an idle stream has no delayed commits, so it counts as a peer with room.
   A redirected consumer avoids the leader for 30 s, and twice as long after each further redirect. `SlowPathSwitcher` does not compare an avoided replica.
2. `LinkMonitor` exchanges padding with its neighbors. If all of them are slow, each check fails, and the broker reports its own link. A follower that leads no records reports no delay, so `PlanningRound.canTransfer` accepts it.

**Test.** `cases/placement/healthy-leader-redirects-to-slow-followers` showed both. The redirects were [removed](../congested-brokers.md#why-it-was-removed), so the case now shows only the second cause.

At d4b61cbf, without the redirects, the keys moved 3 s after the links filled, and had not returned after 50 s. All consumers then lagged by over 12 s. A run without the other program ended the same way, so the link limits suffice.
With only one slow follower, the keys stayed and all consumers were live. This is known issue D26.
