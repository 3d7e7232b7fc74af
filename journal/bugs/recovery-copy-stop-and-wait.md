# A recovery copied one response per fsync, and the log advised `declare-lost`

**Found by** an independent model tester. With 30 ms fsyncs, a follower that lacked 900 MB and a killed leader, a send timed out after
60 s. Meanwhile the log said that the keys waited for the dead leader's disk.

**Cause.** `BlockFetcher` requested the next 256 KiB only after the previous ones were durable, which is 8 MB/s on such a disk.
`RecoveryDriver.findWait` named every absent broker, even when the end was decided and the copy needed none of them.

**Fix.** A recovery requests more as soon as it has appended a response. Each response still holds one of the 8 slots of the
`TransferWindow` until it is durable, so the bound on memory is unchanged. `findWait` names no disk while the end is final, and a
majority that includes a holder of it is alive.

**Tests.** `RecoveryCopyTest` (80 fsyncs for 80 responses before the fix) and `RecoveryWaitTest`.

**Limit.** The window allows 2 MiB per one or two fsyncs, so a recovery's copy still depends on the disk's latency. The repair of a
closed stream keeps one request at a time, because no key waits for it.
