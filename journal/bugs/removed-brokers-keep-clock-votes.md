# Brokers that had left the cluster outvoted the clocks of those that remained

An independent model tester found this (`removed-brokers-keep-clock-votes`). The [median of several clocks](one-clock-sets-append-times.md) introduced it.

**How it showed.** Three brokers with clocks 5 minutes behind were replaced by three with correct ones. Those kept appending 5 minutes behind, so
reads from a time were empty or timed out.

**Cause.** `ClusterClock` kept the last sample of a peer that was down, to break ties, but counted it like that of a running peer.

**Fix.** Only running peers vote. If they are fewer than two, the latest samples of peers that are down fill up to two, so they still break a tie but never
outvote the local clock and a peer that agree. A broker that is declared lost has no vote at all, which matters to a sole survivor. Dropping only decommissioned brokers
would have left the same mistake for a rack that is down while the clocks are corrected.

**Tests.** `ClusterClockTest#peersThatAreDownDoNotOutvoteClocksThatAgree` and `#peerThatIsDownBreaksATieUntilItIsRemoved`.

**Cost.** The majority is now that of the running brokers. Two wrong clocks of five decide if two of the correct ones are down.
