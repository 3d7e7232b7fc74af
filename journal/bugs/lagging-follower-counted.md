# Health counted a follower that lacked its backlog

**Found by** an independent model tester. After a partition, health was `ok` and `safe-to-stop` said yes about 3 s after the
partition ended, when the follower held 105 of 400 acknowledged MB.

**Cause.** `FollowerProgress` tested one position at a time: the stream's last position when the previous test had passed. The
first blocks after a partition reached it, and the follower then had another 3 s, however far behind it was.

**Fix.** The leader keeps its last position of each tick of the lag timeout, so it knows at every tick whether the follower lacks a
block that is 3 s old. A follower that was silent or lagging stays failed until it has acknowledged every block that existed at the
last such tick. The delay before its replacement no longer restarts either.

**Test.** `FollowerLagTest`. Without the fix, the follower counted with 0.1 of 10 MB on its disk.

**Cost.** 240 bytes per follower of a stream. With spare brokers, a follower that needs over 5 s to catch up is now replaced. A follower
that never fell silent may still trail by up to 3 s of records while it counts as working.
