# A mount that changed to a copy of the store took restore points and a restore's manifests with it

A model fixer found the first by reading. The simulation found the second in seed 43950275.

| How it showed | Cause | Fix |
|---|---|---|
| For up to 40 s, the age counted points that only the copy had. | Only the coordinator had read them. | `PointConfirmation` has another broker find each point before it counts. |
| After the mount returned, a counted point named an object that only the copy had (seed 45006088). | The coordinator had seen it there. | `ExtentAudit` looks for an object again until a point that names it is confirmed. |
| After a restore, consumers got `ARCHIVE_DAMAGED` for good, and the keys did not open. | The coordinator had written the manifests of the restored tails to the copy. | `RestoredTailRepair` writes such a manifest again from the source's point. Its absence is damage only if that fails. |

**Tests.** `StalledBackupTest#pointInACopyOfTheStoreDoesNotCount`, `#objectInACopyOfTheStoreIsMissedOnceTheMountReturns` and `RestoreCheckTest#lostManifestOfARestoredTailIsWrittenAgain`.

The first version also asked brokers of release 0.3.0, which cannot confirm, so the age grew during an upgrade. A tester found that. Only upgraded brokers are asked now.

**Cost.** One message and one small read per point, whose duration adds to the age.

**The limit.** A mount that returns between the check of a point's objects and its write is noticed only by the background check. A cluster of one broker cannot notice a copy that has its latest marker: each of its requests has the same result in the copy as in the store.

**A bug of the second broker's check.** An independent model tester found that the age grew without bound during an upgrade, because a broker of release 0.3.0 ignores the key that it is asked to find.
Only upgraded brokers are asked now. `cases/upgrade/backup-age-during-upgrade/verify` shows it, because the simulator has no archive of that release.

**A point without a working peer.** A point still counted at once if no other broker had a working archive. When all mounts change, the peers' probes can fail first, so the coordinator counted a point in its own copy.
Seed 3 of `StalledBackupTest#pointInACopyOfTheStoreDoesNotCount` showed that in 0.5.0. A point now counts without a confirmation only if no other member runs.
