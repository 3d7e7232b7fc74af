# A consumer stayed on a follower that was far behind (L27)

**Found by** an independent model tester, who saw a lag of 15 s twice. A test with a slow inbound link confirmed it.

**Cause.** A follower redirected its subscribers only while its leader was silent. One that received blocks more slowly than they were appended kept them, however far behind it fell. Without a spare broker, nothing replaced it.

**Fix.** The leader tells a follower when it counts as [lagging](lagging-follower-counted.md), and when that ends. Meanwhile the follower redirects the subscribers that have read all its blocks.

**Test.** `FollowerLagTest#consumerLeavesAFollowerThatFallsBehind`. Its first version used a slow disk, and passed without the fix: the follower stopped reading for long enough to suspect its leader.

**Cost.** The notice queues behind up to 8 MiB of blocks, so a consumer leaves that much later than the lag timeout of 3 s. It may then read from another rack.
