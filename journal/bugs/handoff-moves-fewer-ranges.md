# `topic handoff --count N --to` moved fewer than N ranges

**Found by** an independent model tester, on real processes.

**How it showed.** With `--count 16` on 16 ranges, the command succeeded, and 4 ranges stayed. In the loop of the runbook, the last command took ranges from the two earlier targets.

**Cause.** Each round took half of the longest run, wherever that was. A move from the target to the target counted as done.

**Fix.** A round omits the ranges that are on the target, and then those of recent handoffs, the latest first, as long as any range is left.
A first version treated all recent handoffs alike. The tester's case still failed with it, because its set-up had placed the source by a handoff too.

**Test.** `ForcedHandoffTest` failed in both tests without the fix.

**Cost.** None.

**What remains.** A round omits all ranges on the target of a recent handoff, also those that the handoff did not place. If the second target has all ranges but those of the first handoff, a third handoff takes the latter.
`ForcedHandoffTest#handoffToAThirdBrokerLeavesTheRangesOfTheFirstIfTheSecondHasOthers` shows it, and is expected to fail.
