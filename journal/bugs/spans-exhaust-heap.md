# Sequences with gaps exhausted the heap of every replica

**Found by** independent model testers: `stress/01` and `writes/06`.

**How it showed.** Batch jobs, each with its own producer ID and gaps between its sequences, halted the brokers after about 25 s, and again at each start.

**Cause.** The span budget was applied to a row only when a block changed it, and only below that block's lowest unresolved sequence. The spans that were
in flight at a job's last block stayed for 7 days. Imports and start-up trimmed nothing, and no send was refused.

**Fix.** `SpanBudget` covers all rows of all topics, in four levels. The figures are for a heap of 512 MiB.

| Spans | Effect |
|---|---|
| 1.8 M | The target. Trimming stops here. |
| 2.4 M | A background pass fills each row's gaps from the topic's leaders, and then trims its resolved spans to an equal share. |
| 2.9 M | Leaders refuse, with `RESOURCE_EXHAUSTED`, the records that extend a set above its share. Followers state this level in their heartbeats. |
| 3.7 M | Rows are trimmed inside the union that passed the level, resolved spans first. This holds during imports and start-up. |

A row now stores its producer's lowest unresolved sequence, and pages carry it (producer state format 3). A client tells the brokers when nothing is
unresolved any more. If that report is lost, the protection ends after two idle minutes, and only while the budget is exceeded. Rows of format 2 count as
resolved, so the directories that halted before are trimmed while they are read. A row with one span and a floor needs no object.

Rejecting the route above the third level, so that the client waits, was dropped on paper. The waiting record that would free the budget can stand behind a
rejected record of the same interval.

**Tests.** `SpanBudgetTest`, `RowReconciliationTest#newSpansAreRefusedInsteadOfMakingAWaitingSendStale` and `SpanReportTest#producerWithGapsReportsWhenNothingIsUnresolved`.

**Cost.** Above the second level, brokers exchange their sparse rows once per 0.5 M new spans. While some keys of a topic have no leader, its rows are not trimmed
below the last level, so a producer with very many gaps can be refused on its healthy keys. [A later fix](incomplete-lookup-refuses-sends.md) trims such rows. At the last level, a waiting send can still become stale: that
needs over 2.9 M unresolved spans that no leader refused, from an import, from sequences in random order, or from many small sets.

**Random runs.** Three runs in ten now draw a budget of 64 to 2,048 spans. In 3 of the first 202 such runs, a waiting send became stale: after an outage, a client's backlog alone
exceeded the budget, and filled a row from the inside, which no leader refuses. The promise ends at the budget, so `AnswerChecker` allows this only when the records sent since
the oldest waiting send outnumber it. 138 further runs passed. So did 42 runs that expire named producers after two minutes, but 14 such runs did not find a planted
expiry without a lookup, so only the scripted test guards that rule.
