# An unreadable sector stopped its broker at every start

**Update.** What remains is a limit of the [fault model](../../docs/reference/fault-model.md). The tests that were expected to fail now assert its stated behavior.

Independent model testers found it (`storage/03`, K15). The [first fix](unreadable-sector.md) took such a sector for zeros, which
[lost records](transient-read-error-discards-log.md) when the error was transient, and was withdrawn for start-up.

**How it showed.** One sector of the write-ahead log, the manifest, the catalog or a state file returned `EIO`, and each start failed. If the sector held the end of an open stream, each
process halted at its first flush.

**Cause.** Nothing on a disk tells a transient error from a permanent one, so the storage alone can only keep the sector and stop, or discard it.

**Fix.** The evidence is with the peers. Recovery still fails at a read error, and now names the range. It also reads the sectors that its first flush would change in part.
`UnreadableRangeResolver` then reads the range again every 3 s, and the start continues unchanged if that succeeds. Meanwhile it asks the seeds the question
of `safe-to-stop`, and for the general health, which covers streams that no longer list the broker. Once no keys, history or metadata are unavailable, it overwrites the
sectors that still fail with zeros. The next recovery finds ordinary damage, which starts a new lineage or [marks a gap](gap-counts-as-complete.md), and the usual repair follows.
Two brokers with such sectors cannot vouch for each other, because both are down.

Most bytes of the log are unused or checkpointed, and those need no peer. A new group begins right after the last one, or at the start of a segment. If those sectors are readable, and
no group is missing or incomplete, `LogReadErrors` lets recovery ignore the others. That also helps a sole broker.

The request uses the connection kind `PEER_REQUESTS`, since a broker has a certificate but no token.

Where no peer can confirm a copy, the runbook had a `dd` command. That overwrote a readable sector too, ignored a running broker and hard links, and left no gap marker.
`broker erase-sectors` runs the broker's own erasure instead (`EraseSectorsCommandTest`).

**Options that were rejected.** A count of failed starts is no evidence. Salvaging at once and merging the sector's contents later would demand an accepted
loss whenever a majority, or a sole broker, had a transient error.

**Tests.** `UnreadableDiskTest` has the five kinds of file, and a cluster that needs the broker. `UnreadableSectorTest#erasedSectorAtTheEndOfAStreamIsAGapAtEachStart` and
`TransientReadErrorTest#startFailsIfTheNextFlushWouldChangeAnUnreadableSector` cover the storage, and `#startWithAnyUnreadableRangeOfTheLogFailsOrKeepsAllBlocks` tries 1,200 random ranges. Three real brokers with the fault library of `storage/03` passed with a sector of the log,
the end of an open stream, and a second broker down for 30 s. With TLS and tokens, they also passed with the manifest, the catalog and a Raft log.

**Cost.** A start reads up to two sectors of each stream that has blocks in the log. An append to an unreadable sector still halts the broker once, like any failed write. The broker
stays down while anything is unavailable, and a cluster of one or two brokers never confirms a copy. Without `cluster-id`, the answer comes from whichever cluster runs at the seeds.
`UnreadableDiskTest#brokerWithAnUnreadableSectorOfAStreamStaysDownWhileAnotherBrokerIs` shows that wait, and is expected to fail.
