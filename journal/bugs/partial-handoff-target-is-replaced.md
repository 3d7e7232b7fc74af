# A handoff to two brokers of one rack was undone at once

**Found by** an independent model tester, once on real processes.

**How it showed.** After `handoff --to 0,3`, the range was on the brokers 0, 2 and 1 at once. The manual says that the named brokers keep it for 5 minutes.

**Cause.** The replacement for a better rack spread spared only a stream whose whole replica set the handoff had named.

**Fix.** It also spares a stream that has all named brokers, if two of those share a rack. That replacement keeps named brokers of different racks anyway.

**Failed attempt.** The first fix spared any two named brokers. An independent model tester showed that a returning rack then got no copy for 5 minutes.

**Test.** `PartialHandoffTargetTest`.

**Cost.** Other streams of the topic on those brokers also keep a poor rack spread for the 5 minutes. The health reports it.
