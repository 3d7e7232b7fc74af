# The backup stopped while a rack with half of the brokers was down

An independent model tester found this (`recheck-archive/03`). It came with the proof of the store, and was never released.

**How it showed.** With two of four brokers stopped, as `safe-to-stop` approved, the cluster took records but wrote no restore point.

**Cause.** Each round of markers needed a majority of the registered brokers.

**Fix.** Exactly half of them keep a proof if a majority has confirmed the store to this process, the store has had each of its markers since, and all other brokers are down. The others are no majority, so they cannot prove another store.

**Tests.** `SharedStoreTest#backupContinuesWhileTheRackWithHalfOfTheBrokersIsDown` fails without the fix. `#halfOfTheBrokersDoNotProveAnOlderCopy` guards its limit.

**What remains.** A broker that restarts during such an outage uses no store until the outage ends. The backup also stops while more than half of the brokers are down, although a shard may still take records. Release 0.3.0 continued in both cases.
Two halves that are partitioned from each other could keep different stores, if the mounts of one change to a copy that is younger than its latest round.
