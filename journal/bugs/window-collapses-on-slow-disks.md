# With commits above 750 ms, a connection carried only 16 KiB per commit

**Found by** a model, while it fixed [the first window](first-window-sent-twice.md).

**How it showed.** All disks take 780 ms per fsync, and are otherwise idle. A producer that offered 100 KB/s fell behind, and its sends eventually failed with `TIMEOUT`. So they did with
round trips of 800 ms or 2 s, and with 400 ms of each.

**Cause.** `CongestionWindow` took every acknowledgement above 750 ms for [overload](../overload.md), and shrank to 16 KiB.

With fsyncs of 1.2 s there was a second cause. A leader's stall timeout follows the gap before its last commit. One sync of a large window arrived as two commits, the second with a gap of 0.
The next commit then counted as a stall, and its rejection restarted the window.

**Fix.** A delay that persists while the window has been at most 48 KiB for 5 s is not the connection's own queue. The limit then becomes twice that delay plus 200 ms, at most 7 s, and falls with the first
faster acknowledgement. A commit no longer lowers the leader's estimate below the time for which its block has waited.

**Rejected.** Without any upper limit, the clients of an overloaded broker would take each other's queue for latency, and all windows would grow to 4 MiB. The limit therefore rises only while the window is small.
Waiting for exactly 16 KiB would miss disks of about 700 ms, whose occasional timely acknowledgement doubles the window.

**Tests.** `SlowCommitTest.steadyLoadIsStoredOnSlowDisksAndDistantLinks`, of whose seven settings five failed before, and one with only the first fix. In `CongestionWindowTest`, `windowOpensIfTheDelayDoesNotDependOnIt`,
`usualDelayLimitReturnsWithTheUsualDelay` and `windowsStaySmallIfManyClientsOverloadABroker`.

**Cost.** The window still shrinks first. With a round trip of 2 s, the backlog was gone after 27 s. If so many clients overload a broker that their minimum windows take over 750 ms, each may keep up to 128 KiB in
flight instead of 16 KiB.
