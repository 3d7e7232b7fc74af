# A leader on slow disks carried only 230 KB/s

**Found by** an independent model tester, on real processes.

**How it showed.** With an fsync delay of 1 s on all disks, sends timed out at 700 KB/s. Release 0.3.0 acknowledges that load.

**Cause.** It is a regression of the fix for [slow links](low-bandwidth-links.md), which lowered the minimum of `ReplicationWindow` from 2 MiB to 256 KiB.
The window grows with the commits of the last second, so it stays at its minimum if each commit takes that long.

**Fix.** The minimum rises with the duration of the latest disk commit of the broker or any of its followers, and reaches the 2 MiB of release 0.3.0 at 400 ms. A slow link does not lengthen that duration, so it keeps the small window.
Followers report it in a new field of their heartbeat, which release 0.3.0 neither sends nor reads.

**Considered.** A period of twice the lowest commit delay cannot tell a disk from a link. On a saturated link, the window causes that delay, so both would grow without a limit.

**Test.** `SlowCommitTest#burstOfTwoMebibytesNeedsNoLargerWindowOnSlowDisks`. A steady load does not show the bug in the simulator, where the window still grows slowly.

**Cost.** With both a slow disk and a saturated link, a handoff's marker waits behind 2 MiB, as in release 0.3.0.
