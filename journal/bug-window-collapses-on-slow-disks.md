# With commits above 750 ms, a connection carries only 16 KiB per commit

**This bug is open.** A model found it while fixing [the first window](bug-first-window-sent-twice.md). `SlowCommitTest.steadyLoadIsStoredOnSlowDisks` shows it, and is expected to fail.

**How it shows.** All disks take 780 ms per fsync, and are otherwise idle. A producer that offers 100 KB/s falls behind, and its sends eventually fail with `TIMEOUT`.

**Cause.** `CongestionWindow` takes every acknowledgement above 750 ms for [overload](overload.md), and shrinks to 16 KiB. A round trip of that length has the same effect.

**State.** No fix was tried. It needs evidence that tells a slow commit from a queue, such as a delay that does not fall when the window does.
