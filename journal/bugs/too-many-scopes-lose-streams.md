# A rebuild gives up intact streams of a topic with over 4,096 producer scopes (open)

**Found by** an independent model reviewer, by reading, as Q63.

**How it shows.** Earlier losses have left a topic more than 4,096 sets of producer state within one stream's keys, and its shard then loses log entries. The forgotten streams are reported as lost, and their files stay.

**Cause.** Each stream command repeats the list of those sets, so a longer one is omitted. Without it, a replay cannot tell which producer IDs the stream's blocks have, and retries would be stored again.

**Attempt.** Keeping the records and refusing retries, as for lost producer state, was examined on paper. That refusal covers the history below one position of expiry, and ends with `acknowledge-loss`.
The retries of these retained records would then be stored twice, which is worse than a reported loss. A fix needs a lasting refusal per span, which was not built.

**Test.** `HistoryBuilderTest#intactStreamSurvivesWithoutItsProducerScopes` is expected to fail.
