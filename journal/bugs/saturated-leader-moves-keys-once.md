# Keys stay on a second slow leader, although other brokers are fast (Q27, open)

**Found by** a model that read [the rule for saturated leaders](../saturated-leaders.md#the-decision).

**How it shows.** A topic's only stream saturates a slow leader, and no other broker leads as much. The keys move once. If their next leader is slow too, they stay there.

**Cause.** Without a peer that carries as much, only a move can show whether another broker is faster. The [planner](../placement-planner.md) makes one such trial, and a further one only after the first leader's estimate has risen again.

**Why it is open.** The next leader sees the same whether two brokers are slow or the load is too large for all. With a trial per broker, six equally slow brokers passed the keys on every 15 to 30 s, which
`SaturatedLeaderTest#equallySlowBrokersMoveTheKeysAtMostOnce` forbids. A fix needs a measure of each broker's speed that does not depend on its load. The age of the backlog, which was proposed, is the same in both cases.

A topic with several leaders does not depend on trials. Its [uneven drain after an outage](uneven-drain-after-outage.md) is fixed.

**Test.** `SaturatedLeaderTest#keysLeaveASecondSlowLeaderIfOtherBrokersAreFast` is expected to fail.
