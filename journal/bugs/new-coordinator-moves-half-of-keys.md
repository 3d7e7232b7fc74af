# A new coordinator moved half of a stable group's keys

**Found by** an independent model tester, as a regression of the fix that keeps named workers' slices across a broker's restart.

**How it showed.** Two of four workers left, and one with a new name joined. After the shard had changed its leader, 198 of 400 keys had another owner. No record was lost or repeated.

**Cause.** The stored slices do not say which vacancy a newcomer has filled, so the new coordinator gave it the first one.

**Fix.** A worker that already has all keys of a vacancy fills that one.

**Test.** `GroupRebalanceTest.newCoordinatorKeepsAReplacementOfAnotherNameOnItsSlice`.

**Cost.** None.

**Still open.** Another independent model tester ran 43 orders of leaving and joining. Keys still move in 5 of them, against 11 before the fix, mostly because a worker that returns under its name takes back a slice that a newcomer holds.
`cases/groups/new-coordinator-still-moves-keys` is expected to fail.
