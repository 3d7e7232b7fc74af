# A new coordinator moved half of a stable group's keys

**Found by** an independent model tester, as a regression of the fix that keeps named workers' slices across a broker's restart.

**How it showed.** Two of four workers left, and one with a new name joined. After the shard had changed its leader, 198 of 400 keys had another owner. No record was lost or repeated.

**Cause.** The stored slices do not say which vacancy a newcomer has filled, so the new coordinator gave it the first one.

**Fix.** A worker that already has all keys of a vacancy fills that one.

**Test.** `GroupRebalanceTest.newCoordinatorKeepsAReplacementOfAnotherNameOnItsSlice`.

**Cost.** None.

**The first fix was incomplete.** Another independent model tester ran 43 orders of leaving and joining. Keys still moved in 5 of them, against 11 before the fix, mostly because a worker that returns under its name took back a slice that a newcomer held.

**Second fix.** The balancer no longer depends on that guess: without a join or leave, slices that are equal shares stay as they are. The guess now only decides which slice a later worker gets, and it prefers the slice of which a worker has most keys.
`GroupRebalanceTest.newCoordinatorMovesNoKeysOfAStableGroupWithVacancies` failed in all four schedules without it. The tester's case is `cases/groups/new-coordinator-still-moves-keys`.
