# The retention checker counts a block that was never committed

**Found by** seed 14002770, which reports a stream that was removed before its retention. It is an error of the checker, and it is open.

**How it showed.** The stream's only block with records was appended at 6.08 s, when the leader's fsync failed and one follower had no power. The other follower appended it and acknowledged nothing, so no commit covered it, and no client learned of it.
Both followers' disks were later emptied, and the operator accepted their loss. The rebuild found a stream without records, and removed it.

**Cause.** `RetentionChecker.onStreamRemoval` counts every appended block that the model has not seen discarded. It saw no closure of this stream that excludes the block.

**Fix.** None. The checker is unchanged, so the seed still fails.

**Test.** `bin/simulate --seeds 14002770..14002770` shows it. No regular test does.
