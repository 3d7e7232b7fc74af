# The backup stopped while a rack with half of the brokers was down

An independent model tester found this (`recheck-archive/03`). It came with the proof of the store, and was never released.

**How it showed.** With two of four brokers stopped, as `safe-to-stop` approved, the cluster took records but wrote no restore point.

**Cause.** Each round of markers needed a majority of the registered brokers.

**Fix.** Exactly half of them keep a proof if a majority has confirmed the store to this process, the store has had each of its markers since, and all other brokers are down. The others are no majority, so they cannot prove another store.

**Tests.** `SharedStoreTest#backupContinuesWhileTheRackWithHalfOfTheBrokersIsDown` fails without the fix. `#halfOfTheBrokersDoNotProveAnOlderCopy` guards its limit.

**Second fix.** An independent model tester then showed that the backup still stopped while more than half of the brokers were down, or after a restart during such an outage, and that `safe-to-stop` did not warn of it.
Any number of running brokers now keep the proof. Fewer than half release no stream, because a majority that they cannot reach could use another store.
A restarted broker takes the proof over if its store has a new marker that a running peer reports as written to a proven store.
`SharedStoreTest#minorityContinuesTheBackupAndReleasesNothing` and `#backupContinuesAfterARestartWhileHalfOfTheBrokersAreDown` fail without that.

**What remains.** If all running brokers restart at once during such an outage, they use no store until a majority runs. Release 0.3.0 continued.
Two halves that are partitioned from each other could keep different stores, if the mounts of one change to a copy that is younger than its latest round.
