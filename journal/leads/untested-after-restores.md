# Leads about restores that nobody has run

Independent model testers reported these from reading commit `dabc360e`. None is reproduced or refuted.

- `CheckpointClaim.checkRewinds` hashes the rows after it has rebased them. If a restore of the cluster lowers the rows of a database that was restored too, the hash may no longer match, and the claim would not be refused.
- A cursor that has missed a restore is never lowered if an accepted loss then erases that restore's fork. It would skip records if the clocks are behind as well.
- A command of `commandsIfLost` without the flag may be refused after the other commands have run.

In two rollbacks of an upgrade, copies of killed brokers from before the retirement of one disk waited for `--accept-data-loss`. That is probably the documented wait for old backups, but it was not isolated.

Another independent model tester read the commits `4bd5be58` and `e783474f`, and ran nothing.

- A partial move, or a restore entry of `ab1abc30` that is replayed after the upgrade, may refuse new groups at `latest` for 7 days.
- A wait for any stage that is derived from a flush clears the shared mark, also if `orTimeout` has completed that stage. The next flush may then miss the failure.
