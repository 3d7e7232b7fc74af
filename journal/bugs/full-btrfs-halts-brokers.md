# A full Btrfs halts the brokers (open)

**Found by** an independent model tester, as `commits/03`.

**How it shows.** Another program fills the file system that holds the state directory. Brokers exit with code 70 and an `InternalError`, and again at each start.

**Cause.** `MappedMemory` stores into a mapped file at each commit. With copy-on-write, a store after a write-back needs new space, and gets SIGBUS without it.

**Options, none of them tried.** A `write` call could report the error, and a lagging value is as safe as after a power loss, but it puts a call that may block on the data thread. The start also needs one durable write, so the state directory would need a reserve file of its own.
Turning off copy-on-write for the file would not cover ZFS or reflink copies.

**Test.** `cases/commits/full-btrfs-halts-brokers`, which is expected to fail.
