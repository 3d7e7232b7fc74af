# Records that waited for unavailable keys got sends to healthy keys refused

**Found by** the simulator: seeds 22000785 and 22000869 at c0a99cd7, with budgets of 305 and 399 spans.

**How it showed.** During an outage of other keys, the probe's record for a healthy key was refused with `TOO_MANY_SPANS`.

**Cause.** The first guess, rows whose gaps cannot be confirmed, was wrong. A replay that printed the rows at each refusal showed almost no resolved spans. Most rows were those of automatic
producers, the probe among them. The client numbered their records when they were sent, so each one that waited for an unavailable key was a gap on all other brokers, which they must keep. In seed 22000785, half of
the budget was also held by other topics.

**Fix.**

- An automatic producer's record gets its sequence at its first transmission. Only the records that were in flight when their keys failed are gaps.
- A leader refuses no record of a topic with few spans. Those topics share half of the space between the admission limit and the hard limit.
- Spans that the next trim drops anyway, the resolved ones of a row with confirmed gaps, no longer make a set large.

**Tests.** `SpanReportTest#waitingRecordsOfAnAutomaticProducerAreNoGaps`, `SpanBudgetTest#gapsOfOneTopicGetNoRecordOfASmallTopicRefused` and `#spansThatTheNextTrimDropsGetNoRecordRefused`.

**Cost.** Two more references per unresolved record in the client. Small topics may use half of the space that imports had before the hard limit.

Both seeds pass at c0a99cd7 with only this fix. So did 300 further seeds that were all given a budget of 64 to 2,048 spans.

## Waiting sends at the hard limit

Reading showed two ways in which the hard limit made waiting sends stale without need. It trimmed resolved spans only to each row's share, and then dropped unresolved ones from 2.9 M spans on. Now it first drops all resolved spans, and
keeps up to 3.5 M unresolved ones. And no leader refused a sequence between the spans of a set; from 3.1 M spans on, it now refuses those that add a span. The tests are
`SpanBudgetTest#waitingSendsThatFitSurviveTheHardLimit` and `#newSpansInsideASetAreRefusedBeforeTheHardLimit`. The cost is that more old retries become stale in favor of waiting sends.

## What remains

A named producer's waiting sends are gaps by its own choice of sequences. Above 2.9 M of them per 512 MiB of heap, a broker must refuse new ones or forget old ones. It refuses, in the topics with many spans. An import, or a follower with more spans than
its leaders, can still reach the hard limit. Old retries then become stale, also those of a gapless producer whose row was not filled yet, and beyond 3.5 M unresolved spans so do waiting sends. Only a table on disk would avoid that.
`SpanBudgetTest#waitingSendSurvivesAnImportBeyondTheHardLimit` shows it.

No table in memory can be exact here. A named producer may have stored any subset of its sequences, and two different subsets need different answers for some sequence, so the table needs at least one bit per sequence in the worst case.
Beyond its budget it must merge two subsets, and for a sequence in which they differ, a refusal is the only answer that is right for both.
