# `cluster up` could not grow a directory of release 0.1.0

**Found by** an independent model tester (case `operator/10`).

**How it showed.** `cluster up --brokers 4`, as the first command on such a directory, never became ready.

**Cause.** The directory has no cluster ID yet. The new broker was listed among its own seeds, and a broker without
`cluster-id` refuses seeds that are not all members.

**Fix.** Until the ID is known, the seeds are only the founders.

**Test.** `ReleasedFormatsIT.growsTheFirstReleaseAtItsFirstStart`.

**Cost.** None.
