# `topic handoff --count N --to` moved fewer than N ranges

**Found by** an independent model tester, on real processes.

**How it showed.** With `--count 16` on 16 ranges, the command succeeded, and 4 ranges stayed. In the loop of the runbook, the last command took ranges from the two earlier targets.

**Cause.** Each round took half of the longest run, wherever that was. A move from the target to the target counted as done.

**Fix.** A round prefers the ranges that no recent handoff has placed, and then those that are not on the target. Only if all are there does it move them to a new stream of the same brokers, as before.

**Test.** `ForcedHandoffTest` failed in both tests without the fix.

**Cost.** None.
