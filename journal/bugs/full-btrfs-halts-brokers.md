# A full Btrfs halted the brokers

**Found by** an independent model tester, as `commits/03`.

**How it showed.** Another program filled the file system that held the state directory. Brokers exited with code 70 and an `InternalError`, and again at each start (R1, R2).

**Cause.** `MappedMemory` stored into a mapped file at each commit. With copy-on-write, a store after a write-back needs new space, and gets SIGBUS without it.

**Fix.** `CheckedMapping` lets the kernel make each store, as a read from a pipe into the mapping, so a failed page fault is an error code. `PersistentMemory` then keeps the values on the heap, and a background thread rewrites
the file. Until that succeeds, the file holds a prefix of the values, as after a power loss, and nothing is reported as durable. The state directory has a reserve file for that write and for the one at each start,
and a start also takes space from the data directory's reserve. If an fsync of this file fails for lack of space, all its values are written again before the next one.

An unlink that fails with ENOSPC now waits for space instead of halting the broker (`SpaceReclaimer`).

**Rejected options.** A `write` call per value enters the file system's journal on the data thread. A background writer alone would lose the latest values at each kill, also on a healthy disk.
Turning off copy-on-write for the file would not cover ZFS or reflink copies. The `InternalError` cannot be caught, because the JVM throws it at a later point.

**What still halts.** ENOSPC from an fsync of the data directory, as NFS and thin volumes can report it. Linux has then dropped the dirty pages, and the next fsync succeeds without writing them. The broker no longer holds
all of those bytes, so only a restart from the write-ahead log is safe.

**Tests.** `PersistentMemoryTest#failedPageFaultLosesNoValue`, `SpaceReclaimerTest` and `cases/commits/full-btrfs-halts-brokers`, which now also restarts all brokers twice on the full disks. ZFS did not run.

**Cost.** Two system calls for each of the two values of a commit, two descriptors, and 256 KiB per state directory. If a program takes the reserve's space too, the file lags until space returns.
A restore of a backup from that period then goes unnoticed if the machine also reboots before the broker starts.
