# After the loss of all producer state, the retry of a deleted record was stored again (K10)

**Found by** an independent model tester: `known/K10`.

**How it showed.** Retention had deleted 100 records, and all copies of their producer state were destroyed. After `--accept-data-loss`, their retries were stored again.

**Cause.** `CoverageRepair` and `ScopeRebuilder` marked the deleted history as covered, and left no trace that it was not.

**Fix.** The producer state records, per interval, the position of the last deleted record that it lacks (`LostHistory`). Every page carries that, so it survives
restarts and handoffs. On those keys, `LostStateRule` refuses a record that is not known to be stored, unless evidence shows that it is new. The client reports `STALE_SEQUENCE`, and its message names the way out.

| Evidence | Result |
|---|---|
| Retention has deleted no record of the keys | Nothing is recorded or refused. |
| Any running broker has state that covers the deleted records | The same. A scope's rebuild now asks all of them, not only the previous replicas. |
| The sequence is in a surviving row | `DUPLICATE`, or `STALE_SEQUENCE` if the row is from before lost records. |
| An automatic producer first sent the record after the last deleted one | Stored. |
| The producer's name ends with `~since-T`, and Unix time T is after the last deleted record | Stored. This is the way out. |
| The last deleted record is older than the idle timeout, 7 days or the retention at the time of the loss | Stored, unless the sequence is below the producer's older watermark. |

With a retention of 7 days or more and no size limit, the last row applies at once.

**Evidence that was rejected.**

- A sequence above all that survive of its producer. Sequences may decrease, and even an ascending producer can have 100 stored before 99 if their keys differ.
- A producer ID that no broker knows. That is exactly how a producer looks whose records were all deleted.
- A first transmission. Only an automatic producer's client knows that; a named producer's sequence may come from an earlier process.

A broker sees only the hash of a name, and IDs have no creation time. The name therefore has to state that time itself, and the client passes it on with each section.

**Tests.** `RetryAfterStateLossTest`, and `ProducerStateLossTest#lastCopyIsGivenUpOnlyWithAnAcceptedLoss`. That test and `LostProducerStateTest` expected a new named producer to be stored after
the acceptance, which is the same request as the retry. Their producers now state their first use.

**Cost.** If the retention is below 7 days, or a size limit has deleted records, the keys refuse all other named producers until 7 days after the last deleted record. That includes the
retries of lost records. An application that changes its ID must not send its surviving records again under the new one. Afterwards, these keys still refuse a first send that comes over a quarter
of the retention after a higher sequence. The end of the 7 days follows the cluster's clock.

**What remains.** A producer that stays active must be remembered beyond the idle timeout. Its retry of a deleted record is then still stored again, unless its leader knows a higher sequence
of it that is over a quarter of the retention old. The exact rule would refuse every active producer on those keys forever, also with the default retention. The test
`#afterTheIdleTimeoutTheRetryOfAProducerWithoutOldSequencesIsRefused` shows it.

No rule can keep U9 here. Take two histories in which a producer sends daily to other keys, and sends sequence s to these keys once. In the first, retention deletes that record. In the second, it lies in the destroyed stream. After the loss, the surviving
disks can be equal in both, since only the destroyed ones had s, and U5 lets s be any number. U9 demands that the same request is refused in the first history and stored in the second. A first send of s looks the same too, at any later time.
The only choice is therefore between this duplicate and refusing every producer that was active at the loss, on these keys and for good. Looking the producer up on the other leaders does not help: it proves that the producer is active, and nothing about s.

**A regression of the first fix.** An independent model tester raised the retention after the refusals had ended, and the keys refused all named producers again. The rule compared the age of the
deleted record with the present idle timeout, which never decreases. `LostHistory` now stores the idle timeout of the time of the loss. That alone was not enough: the longer retention also lengthened the
period of the watermarks, so a new producer's watermark lay before the loss, and each sequence below its highest was refused. The watermarks of later blocks now lie after the last deleted record.
`#raisedRetentionDoesNotResumeTheRefusals` shows both causes. The cost is that a retention raised during the refusals does not prolong them, so the retry of a deleted record can be stored after the end that the log names.

**A failed copy counted as an answer.** The same tester found by reading that `ScopeRebuilder` asked each broker once per stream, even if the connection was reset. The keys then refused named producers although their state
had survived. It now makes up to three attempts per running broker and loss, which can delay the keys by 4 s more for each that it cannot reach. `#failedCopyOfSurvivingStateIsRetried` shows it with seeds whose new leader lacks the state; a second loss on one leader has no test.

**A holder that returned later.** A holder that was marked down or failed all three attempts was never asked again, because the coverage already claimed the deleted history. A leader of such keys now asks
each running broker once for the first page of its table (`LostStateSearch`), and copies a table that covers the deleted history without having that loss itself. The recovery is recorded as coverage at reserved positions, so
it is stored and copied together with its rows. `#survivingStateIsUsedOnceItsHolderAnswers` shows it. The cost is one page per broker, two per second, whenever a process starts to lead keys whose state is still lost.
A holder that has no stream of the topic left deletes its table, and then cannot help.

**The simulator.** `LossDemandChecker` took every demand for lost producer state for a violation. It now allows one while the topic has a pending operation, retention has removed a stream, and a majority of a
retained closed stream has lost data. `AnswerChecker` allows the new refusal only after an accepted loss, in a topic with a record that may have expired.
