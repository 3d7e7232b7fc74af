# Short-lived Python and TypeScript producers used up a topic's IDs for a week

Found by an independent model tester: `http/06`.

**How it showed.** After 1,048,602 producers of one record each, the topic refused new producers of every language.

**Cause.** The clients made up a name, and brokers keep named IDs for a week. [Automatic IDs](../producer-id-expiry.md) expire early, but only with a send time that is equal in all copies of a record, and an HTTP caller had none.

**Fix.** The response to an empty request has the topic's send time, which the gateway learns from all leaders. A request that passes it back has a *temporary* ID: each gateway derives the same automatic ID from its name. The existing floor then refuses a copy that arrives after its row was removed. Brokers store nothing new.

The gateway reports the request's first sequence as the lowest unresolved one. Its own acknowledgements may never reach the caller, and brokers drop the spans of an automatic ID below that sequence.

| Rejected option | Reason |
|---|---|
| The caller sends its batch's age | A paused gateway would compute too late a time, and store the batch twice. |
| The gateway's wall clock | It brings back the failures that the logical clock removed. |
| One ID per client | Short-lived processes would still use up the IDs. |

An independent model tester then found two bugs of this fix. Tokens of different namespaces shared a temporary ID, so one could get `DUPLICATE` for new records. The gateway now hashes the namespace's fingerprint too (`cases/http/temporary-ids-ignore-namespaces/verify`).
And only a gateway's cache knew that a forgotten producer was not new, so a full topic refused it after a failover. The caller now states that (`establishedTemporaryProducerContinuesWhileNewOnesAreRefused`).

**Tests.** `ShortLivedProducerTest.temporaryProducersExceedTheLimitAndALateCopyIsRefused`, `SendTimeTest` of `test_faults.py`, and `test_temporary_producer_repeats_a_large_batch_through_each_broker`.

**Cost.** One more round trip per producer every 10 s while it sends, and one barrier per gateway, topic and stream every 30 s. A gateway's first lookup waits for up to 1 s if keys are unavailable. Before feature version 0.4, or if no leader answers it, the IDs stay named. Near the limit of IDs, a batch that takes over two minutes can fail with `STALE_SEQUENCE`.
