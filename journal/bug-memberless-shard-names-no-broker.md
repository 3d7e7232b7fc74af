# Health names no broker for a shard that has lost all its members

The [loss runs](loss-simulation.md) of the simulator found this. **It is open.**

## How it shows

All members of a shard lose their disks, while the root group keeps a majority. Health reports only that the shard "has no reachable
coordinator", without awaited brokers or a command, also after the machines are replaced. The shard waits forever for an operator who follows `cluster status`.

## Cause

Only a member with a log holds a ballot, and only a ballot yields a wait. By reading, `declare-lost --accept-data-loss` for each former member
lets the shard continue, and `declare-lost` does not demand the flag, because it judges by the same waits.

## Considered

`LeaderTable.findWait` could name the last announced voters if no member reports a wait. It knows their broker IDs but not their disks, so it
cannot tell an emptied voter from one that replaced its disk long ago. It would then propose an accepted loss during an ordinary election.
The leader's announcement would need the voters' disk IDs.

## Test

`MemberlessShardTest` is expected to fail.
