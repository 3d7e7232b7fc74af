# A partition made brokers forget gapless sequences

**Found by** reading [the sampling of gaps](incomplete-lookup-refuses-sends.md). A test on six data planes confirmed it.

**How it showed.** A replica set was cut off from the other brokers, but went on storing records. Above the span budget, a gapless producer's retries then got `STALE_SEQUENCE` on the other side.

**Cause.** `GapSampler` asked only the brokers that gossip called alive. Once the partitioned ones were marked down, no request failed, so their keys counted as storing nothing, and their sequences as real gaps.

**Fix.** If the live leaders do not tile the key space, the sample also goes to the brokers that are marked down, unless they are decommissioned or declared lost. One that stays silent counts as a failed request. One whose
host refuses the connection does not, because that is a reply: no broker runs there. Producers with gaps thus stay served while the brokers of other keys are killed.

**Test.** `GapSamplingTest#gaplessSequencesAreRememberedWhilePartitionedBrokersAreMarkedDown`. The other tests of that class now mark stopped brokers as down, instead of leaving them out of the registry.

**Cost.** Paused and powered-off brokers look like partitioned ones. While some keys have no leader and two such brokers are silent, no further row is confirmed, so a producer that began to leave gaps only then is refused at the admission
limit. The refusal is recognized by its error text; a system with another text counts as silent. A firewall that rejects connections counts as a stopped broker.
