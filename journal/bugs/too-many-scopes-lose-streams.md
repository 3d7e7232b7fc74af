# A rebuild gives up intact streams of a topic with over 4,096 producer scopes (open)

**Found by** an independent model reviewer, by reading, as Q63.

**How it shows.** Earlier losses have left a topic more than 4,096 sets of producer state within one stream's keys, and its shard then loses log entries. The forgotten streams are reported as lost, and their files stay.

**Cause.** Each stream command repeats the list of those sets, so a longer one is omitted. Without it, a replay cannot tell which producer IDs the stream's blocks have, and retries would be stored again.

**Attempt.** A build that keeps such streams was run in the simulator, with the bound lowered to 0. The record survived, but its resend after `acknowledge-loss` was stored again, so consumers read it twice. That is worse than a reported loss.
A refusal cannot select the affected producers, because the missing list is what reveals their IDs. It would have to stop all named producers of those keys until the stream expires. Without a bound, the commands would outgrow a frame.

**Test.** `HistoryBuilderTest#intactStreamSurvivesWithoutItsProducerScopes` is expected to fail.
