# After an accepted loss, resends waited for requests to destroyed brokers

The simulator found this with seed 9200164. Two of three brokers were destroyed and declared lost. A resend then waited for a minute, and delayed its client's new records.

## Cause

The leader replays each stream of the keys' history from its replicas, which it tries in turn. The lists kept the lost brokers, and each request to one took 2 s. The replicas of each stream have another order, so that happened again for most streams.

## Fix

The coordinator omits the brokers that are declared lost from the sources of a replay (`ScopeDescriber.describeRun`). Brokers that are only down stay listed, because silence proves nothing.

## Test

`ScopeReplayTest#replayAsksNoBrokerThatIsDeclaredLost` waits 34 s of virtual time without the fix, and under 2 s with it. The seed passes.

## Cost

None. The replay still reads the whole history, and a broker that is down and not declared lost still costs its timeouts.
