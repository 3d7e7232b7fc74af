# After a refusal, a resend advanced by only a few records per round trip

**Found by** the simulator: seed 28300029 at `2f7a52a3`, in which a writer did not finish. A model fixer located it in the trace.

**How it showed.** After an accepted loss, a named producer resent a backlog in which stored records alternated with refused ones. Each request got one to three answers, and its client resent the rest, at about ten records per second under its quota.

**Cause.** No record may be stored behind a refusal that its client may have missed, so the leader ended the attempt at the next record that it did not refuse. That included duplicates, which store nothing.
The rejection also overtook the answers to the earlier duplicates, which wait for a commit, so the client sent those again too.

**Fix.** Only a record that would be stored ends the attempt.

**Test.** `RefusalOrderTest#unconfirmedRefusalDoesNotDelayDuplicates`.

**Cost.** None. A new record behind a refused one still takes a round trip.
