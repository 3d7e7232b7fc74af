# A commit threw `PERMISSION_DENIED` although it was applied

**Found by** reading the code, and confirmed in the simulator.

**How it showed.** A commit was applied, its answer was lost, and the token lost a right before the repeat. The commit threw the error that the manual defines as "nothing is committed", and a broker then published its outputs.

**Cause.** Only a timeout counted as an unknown outcome. Any other error failed the commits in flight.

**Fix.** A sent commit with outputs returns false whatever ends its heartbeat. The next poll throws the error.

**Test.** `OutboxRightsTest.revocationAfterAnAppliedCommitMakesItReturnFalse`.
