# Bugs that were open at commit 518dd66f

Independent model testers showed the first three on real processes, each with a passing control. The tables give what was known then. Later commits fixed
[the first](stale-worker-rewinds-group.md) and [the third](slow-inbound-link-keeps-keys.md), and [the second](acceptance-returns-unapplied.md) in part.
The seeds had three causes: [the simulator's application](erased-group-skips-records.md), [old retries beside new records](old-retry-fails-new-records.md) and [a checker](flag-demanded-for-wrong-broker.md).

| Bug | Steps | Cause, from reading | Possible fix |
|---|---|---|---|
| A late commit returns a group to a forgotten fork. [Timelines](restore-with-earlier-clocks.md) introduced it. | The cluster has a fork, a worker holds a batch, and the topic's shard is lost and rebuilt. A second worker commits 96 records, and then the first commits. The 96 come again. | `GroupTable.commitCursor` takes an equal epoch of the group's shard for proof that the worker knows the topic's timeline. `CheckpointClaim` may do the same to SQL rows. | Lower no position of a timeline that has a loss fork, unless the target comes from the topic's coordinator. |
| The last acceptance returns before the loss is applied. It is a gap in [that fix](retry-just-after-acceptance.md). | A closed stream loses its three disks while an unrelated broker is down. Every command of `commandsIfLost` exits with 0, and 100 resent records get `DUPLICATE`. | The truncation waits for the unrelated broker, which the status does not list. | Name that broker in the status and in the command's answer. |
| A slow inbound link is not reported. [The fix for saturated links](saturated-link-counts-as-impaired.md) introduced it. | One broker's inbound link falls to 10 Mbit/s under a load of 4 MB/s. It keeps its keys, and 3,959 sends fail. Commit b338c3d7 moved the keys. | `isSlownessExplained` excuses every target that receives 4 Mbit/s, which a full link always does. | Excuse no lagging follower while the checker's other transfer is fast. |

## Random runs at commit e06cb407

None of 1,789 loss runs from seed 30,040,001 failed. Their checker then still excused [one open bug](discarded-records-return.md).
Of 1,222 ordinary runs from seed 25,000,003, 12 failed, against 3 of 2,004 at commit 344c4de1. None was traced.

| Seeds | Symptom |
|---|---|
| 25000355, 25000382, 25000584, 25000885, 25000943 | A group's worker gets `INVALID_ARGUMENT`. That is the [refusal of erased groups](erased-group-skips-records.md), which the simulator's application does not handle. |
| 25000207, 25000551, 25000582, 25000687, 25001015 | A waiting send gets `STALE_SEQUENCE`. The [refusals after a rebuild](rebuild-stores-expired-retry.md) may be the cause. |
| 25000556, 25000653 | `--accept-data-loss` is demanded for something that the checker does not count as possibly lost. |
