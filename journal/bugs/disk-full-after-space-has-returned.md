# A send fails with DISK_FULL although one disk at most was full

**How it showed.** Seed 25611026 at d586929a violates promise 5's deadline. Broker 0's disk was full until 83.5 s. At 84.43 s, broker 2 refused a record with `DISK_FULL`, as not stored. Nothing was lost.

**Cause.** A follower that has dropped blocks fences its copy once it has space again, and reports nothing more. The recovery then fenced the other follower before the leader.
`DiskAdmission` thus saw one full disk and no writable majority. That rule is older than 0.5.0.

**Fix and test.** Only a reachable follower's report counts, and a fenced follower is no reason to refuse: the leader stalls, and the successor stream decides.
The seed passes with that, and `DiskAdmissionTest` has its state.
