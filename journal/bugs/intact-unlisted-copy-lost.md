# An intact copy that the metadata no longer listed was ignored or deleted

An independent model tester found this (`known/K08`, and the lead L1).

## How it showed

A broker was down, and repair replaced its copy. The three listed copies were then damaged in the same block. If the broker stayed
down, an accepted loss cut the stream without it. If it returned before a read had found the damage, its copy was deleted as surplus.

## Cause

The search for other copies skipped brokers that were down. The deletion trusted completion marks, which say nothing about later damage.

## Fix

The search waits for every broker that is neither decommissioned nor declared lost, and health names those that are down. Before a
surplus copy is deleted, one listed replica reads its own to the end. The request and the answer name the surplus broker, so the
coordinator keeps no state, and the surplus copy's next report repeats a lost request.

## Test

`DestroyedCopiesTest#acceptedLossWaitsForAStoppedBrokerWithAnUnlistedCopy` and `#surplusCopyIsKeptIfTheListedOnesHaveDamageThatNoReadHasFound`.

## Cost

Each deletion of a surplus copy reads the stream once, within the repair rate. A cut waits for every broker that is down.
