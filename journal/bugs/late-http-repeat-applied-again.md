# A late repeat of a keyed HTTP change was applied again, and a blocked one never ended

Found by an independent model tester, as the rest of [repeated-http-change-gets-wrong-answer.md](repeated-http-change-gets-wrong-answer.md).

**How it showed.** After 4,096 later changes, a repeated reset or alteration ran again. After 1,024 deletions, a repeated deletion deleted a later topic. A deletion that waited for stopped brokers answered each request with `TICKET_REQUIRED`.

**Cause.** A shard could not tell a key that it had forgotten from a new one. Each retryable failure consumed the ticket, and only the caller may fetch another.

**Fix.** The first ticket of a change names an *anchor*: the newest entry of the bounded list in which its key would be stored. Later tickets keep that anchor. The list forgets in order, so while it has the anchor, it has the key of any applied copy. Otherwise the change is refused. This needs no clock and no new replicated state.

A retryable failure now leaves such a ticket valid. The gateway thus retries for its usual 30 s, and then reports the last reason. That is safe, because only an answer with which a call returns has to invalidate its copies.

**Tests.** `KeyHistoryTest`, `test_ticket_keeps_the_anchor_of_its_first_request`, and in `GatewayCallTest` the tests `...IsNotRepeatedAfterItsKeyIsForgotten` and `keyedChangeReportsWhyItsCoordinatorCannotApplyIt`.

**Cost.** Two optional fields in control messages. A coordinator of release 0.3.0 ignores them, and behaves as before. A restore that erases the anchor also expires the change.

**Not fixable.** A request without a ticket, whose key is forgotten, equals the first request of a new change. A split or merge without a key equals a second split or merge, which release 0.3.0 documents as valid. No broker can tell either from a repeat. A shard that remembered every key would grow without bound.
`GatewayCallTest.changeWithoutItsTicketCountsAsNewOnlyAfterItsKeyIsForgotten` and `completedSplitIsRepeatedOnlyWithoutAKey` show both limits.
