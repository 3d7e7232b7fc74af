# After a restore, resent records were dropped as duplicates

**Found by** independent model testers: `operator/02` and `writes/05`. Lead L7 is the same mistake.

**How it showed.** A producer ran through the runbook's restore. The records that the restore had dropped were sent again, returned `DUPLICATE`, and were never stored.

**Cause.** Each request reports the spans that the producer saw acknowledged, and the leader takes them as stored. The client forgot them only when the topic's
loss epoch rose, which a restore does not cause.

**Fix.** A named producer reports only records that it transmitted after its client's newest produce connection opened. The process that receives a report
was then running before those records were sent. A restore stops every broker, so none lies in between. This needs no detection of the restore and no clock.
A new connection also makes the client fetch a positive loss epoch again, because a restore can lower it.

L7 was real by reading: between an accepted loss and the change of scope, a leader answers `DUPLICATE` for lost records, and a client that already knew the new
loss epoch reported them into the new scope. On a topic with a loss, only `APPENDED` records are now reported. An acknowledgement of a transmission from
before the epoch changed is not reported either.

A report also showed that its producer is not new to a broker at the ID limit. That is now a marker of its own, which outlasts the forgotten spans.

Two other designs were dropped on paper. Without any reports, each broker would have to fetch the sequences of all other replica sets, which is 30 times its
own share on 90 brokers. An epoch in the routes would forget less often, but would be only as sound as the detection of restores.

**Tests.** `SpanReportTest#recordsThatARestoreDroppedAreNotReported` and `#duplicateAfterAnAcceptedLossIsNotReported`.

**Cost.** Each new connection leaves up to one gap per record that was sent before it opened, in the rows of a client's named producers, on clusters of more than three brokers. They stay until a
[lookup](gapless-sequences-forgotten.md) fills them.
