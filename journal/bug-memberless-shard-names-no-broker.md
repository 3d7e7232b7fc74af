# Health named no broker for a shard that had lost all its members

The [loss runs](loss-simulation.md) of the simulator found this, also in the seeds 30011142, 30011402 and 30011412 at commit `b338c3d7`.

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
