# Health named no broker for a shard that had lost all its members

The [loss runs](../loss-simulation.md) of the simulator found this, also in the seeds 30011142, 30011402 and 30011412 at commit `b338c3d7`.

## How it showed

All members of a shard lost their disks, or were stopped, while the root group kept a majority. Health reported only that the shard "has no reachable
coordinator", without awaited brokers or a command. `declare-lost` did not demand the flag, because it judges by the same waits.

## Cause

Only a member with a log holds a ballot, and only a ballot yielded a wait.

## Fix

A broker that is asked for a leader and knows none now says whether its log of that group is empty. If every voter of the last announced leader is down or has said so,
`LeaderTable` names those whose loss is not accepted yet. A voter that runs and has not said so holds a ballot of its own, so an ordinary election yields no such wait.

An acceptance also covered the next loss of all members: any accepted disk of a broker sufficed, and a former member's log names only disks that were given up long ago.
Now every earlier disk of each voter needs the acceptance. A ballot that knows of a missing committed entry waits for those disks too (`DiskRegistry.listReplacedDisks`).

## Test

`MemberlessShardTest` and `LostShardTest`.

## Cost

A broker without a leader answers each request for one with a second small frame. After a loss of committed entries, a disk that a voter replaced long ago needs `declare-lost` too. Health names its broker.

## Rejected

Naming the last voters whenever no member reports a wait would propose an accepted loss during an ordinary election. Disk IDs in the leader's announcement
would not cover a broker that has restarted and knows only the placement.

## Regression: a moved placement named running brokers

An independent model tester found this in the fix above (`b46cf2b2`), as the case `verify1/01`. All members of a shard were stopped for more than 60 s, and then the other brokers were restarted.
Health advised `declare-lost --accept-data-loss` for running brokers that had never held the shard, and did not name the stopped members. Nothing was lost.

**Cause.** `GroupPlanner` moved the placement off the failed members, although a shard without a leader cannot change its voters. A restarted broker has no leader hint, and takes the placement for the voters.

**Fix.** The root group's leader changes the members of a shard's placement only while it knows a reachable leader of that shard.

**Test.** `MemberlessShardTest.restartedBrokersNameStoppedMembersAfterReplacementDelay` named five running brokers without the fix. `GroupPlannerTest.keepsMembersOnlyOfLeaderlessShards` covers the planner.

**Case.** With the fix, it passed in both runs that had the reported layout. It failed in a third, in which the root group lost its majority too, so that no placement could move.
There health named the three stopped members and also the running broker 0, whose disk had been replaced. The likely cause is a ballot of a former member, whose log lists that earlier disk.
This was not diagnosed, or compared with the code before the fix.

**Cost.** A shard's members are replaced only after its election. By reading: a ballot that needs every broker of the placement (`GroupWitnesses`) now waits for a stopped one
until it returns or is declared lost, also if that broker has not become a voter yet. Before, that wait ended after 60 s.

**A placement that the shard had not yet followed.** If all voters stopped just after a change of the placement, a restarted broker still named the new placement: a running broker that never held the shard, and not the replaced voter.
The registry now keeps the announced voters beside such a placement until the shard has followed it. A broker without a leader hint takes them for voters, and also each new member unless that reports an empty log on its first disk.
`MemberlessShardTest.restartedBrokersNameVotersThatStoppedBeforeFollowingANewPlacement` failed without that. It costs one more registry entry per move, and starts with feature version 0.4.

**Rejected.** Voters stored with `AnnouncedTerms` would be missing on a new disk, and outdated on a broker that was down. Keeping only a placement whose members have all failed
would miss members that fail at different times, and would never move a shard that other brokers have rebuilt after an accepted loss.
