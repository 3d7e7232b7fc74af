# Seven failed seeds that had no diagnosis

**Found by** two campaigns of the simulator (known bug K22). The seeds had left the list of open failures without a recorded cause.

All seven fail again at their commits: 9250012 and 9530740 at `8afe86f`, and the others at `a5b0616`. Later commits change a seed's course, so a pass there proves
little. The last column says how close the comparison is.

| Seed | Failure | Covered by | Evidence |
|---|---|---|---|
| 10106150, 10020150 | The final sends get `TOO_MANY_PRODUCERS` for 90 s, after repeated restarts. | `98b3359e`: a restart no longer makes every producer's row young again. | Both still fail just before `d940c33c`, and pass at `98b3359e`, eleven commits later. The error is the symptom that [producer-id-expiry.md](../producer-id-expiry.md#wall-clocks-and-restarts) describes. |
| 9530740 | A first transmission gets `STALE_SEQUENCE`, in a run with one clock step. | `98b3359e`: send times no longer come from a wall clock. | It passes at `8afe86f` when the step has no effect, and the symptom is the one in the same section. It takes another course before that commit, so the fix itself could not be compared. |
| 10151224, 10285134 | A record waits 11 s while one broker is isolated. | `d940c33c`: a producer tries each forwarder once. | 10285134 fails on that commit's parent, and passes on it. 10151224 passes at `a5b0616` with that commit cherry-picked. |
| 10160120, 9250012 | A topic's deletion and re-creation does not finish. | `d940c33c`: the health names the disks that a deletion waits for, so the operator declares them lost. | 9250012 fails on that commit's parent, and passes on it. 10160120 passes at `a5b0616` with that commit cherry-picked. |

`d940c33c` also changes the backoff of forced handoffs, and the runs do not separate its three parts. Its tests are `FallbackPathTest` and
`TopicDeletionTest.healthNamesTheDestroyedDisksThatADeletionWaitsFor`. No seed needed a new fix.
