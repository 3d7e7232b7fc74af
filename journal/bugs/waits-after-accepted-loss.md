# After an accepted loss, keys wait for a replay and a shard waits for every broker

An independent model tester listed this from the documents (K26). **It is measured, and not fixed.** Both waits cost only availability.

## The replay

The keys of a lost run accept records only once their leader has read their retained history (`ScopeRebuilder`). In one run at `c0a99cd7`,
three brokers held two topics of 1 KB records, and two got empty disks. The first new record was acknowledged this long after the last
`declare-lost --accept-data-loss`:

| Retained history | Wait |
|---|---|
| 10 MB | 2.0 s |
| 1 GB | 31.1 s |

The machine was heavily overloaded, and repair copied the same streams meanwhile, so the figures only show that the wait grows with the
history. Accepting records earlier would need the old rows to tell a surviving sequence from a lost one, which they cannot
([accepted-data-loss.md](../accepted-data-loss.md)). A producer that the old rows do not know could be served at once. That was not built.

## The wait for every broker

The first election after the loss asks every broker, because any of them may hold a later log (`GroupWitnesses`). The rebuild then waits for
each broker's copies, because any of them may hold the only copy of a forgotten stream, or the only tombstone of a deleted topic
([bugs/forgotten-topics.md](forgotten-topics.md)). Skipping a silent broker would give up records that a disk holds, so the wait stays.
Health names the broker, and `declare-lost` ends the wait. `AcceptedLossTest#shardThatLostEntriesWaitsUntilForgottenStreamsAreFenced` shows the second wait.
