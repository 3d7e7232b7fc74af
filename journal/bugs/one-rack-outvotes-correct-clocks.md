# The wrong clocks of one rack outvoted a correct majority

An independent model tester found this (`two-slow-clocks-of-six-outvote-correct-leaders`).

**How it showed.** Two of six brokers were 5 minutes behind. Two others, whose clocks were correct, appended 5 minutes behind, and reads by time were empty or timed out.

**Cause.** Clock samples came only from SWIM's probes, which go to the IDs 1, 2, 4 and so on above a broker's own. Two of those three peers can share a
rack, and in a large cluster most can. A sample of any other broker was never refreshed.

**Fix.** While any sample differs from the local clock by over 0.5 s, `ClockSampler` also pings all peers, or eight at equal distances in the order of the racks. Once
a majority of those has answered, only they vote, so each rack has its share. A starting broker that sees a difference waits for that majority. A running
peer's sample ends after 30 s without a new one.

Pinging those peers all the time was tried first. It cost healthy clusters up to eight connections per broker, and shifted the schedule of every simulated
run. The marginal p99 of `DiskFailureTest#slowOrHungDiskLoses…` then missed its limit by 1.5% on one seed of 40.

The [barrier of a start by time](slow-clock-without-majority.md) had already turned the empty reads into errors, but the append times were still wrong.
Giving ties to the local clock would have passed this case, but would let two fast clocks of four move positions ahead for good.

**Test.** `RackClockTest`.

**Cost.** While clocks disagree, up to four more pings per second and broker, and up to eight more connections.

**What remains.** A starting broker whose clock agrees with the first two that it samples takes it for right until it has probed its other neighbors, within a few seconds.
A leader whose slow clock is outvoted takes the lower bound of its samples, which is early by up to their round trip.
