# The unmounted source of a restore counted as damaged

**Found by** an independent model tester, against the rule that an empty store proves no loss. It is the remainder of [an earlier bug](unmounted-archive-counts-as-lost.md).

**How it showed.** A cluster is restored with `cluster restore --from`, from another directory than its own `--archive`. A broker then starts while that directory is an empty mount point.
Consumers of the old records got `ARCHIVE_DAMAGED`, and the health proposed `declare-lost --accept-data-loss` for intact objects (2 of 2 runs). The records were readable again 7 s after the mount.
With the cluster's own archive unmounted instead, the health was only `degraded`. In one run under load, a brief unmount of the own archive also gave `ARCHIVE_DAMAGED`.

**Cause.** After a failed verification, `ArchiveService` checked the markers of the broker's own store, although the verification had read the source's. That check also came later than the read, and was retried, so it could see a store that was mounted again.
