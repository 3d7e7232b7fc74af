# After a rebuild, a size limit makes a topic refuse named producers although nothing has expired (open)

**Found by** an independent model tester, on real processes (`size-limit-refuses-named-producers`).

**How it shows.** Three brokers hold a topic with a limit of 1 TB and 200 records. All are killed, one restarts, and the loss of the others is accepted. For 7 days, named producers then get `STALE_SEQUENCE`,
also for new records and for the retries of lost ones. That breaks P14 and U9. An ID that ends with `~since-` and the present time is served, and so is an automatic producer.

**Cause.** This is the cost of [another fix](rebuild-stores-expired-retry.md). If a stream's only copy is on a restarted broker, `ExpiryBounds` assumes that a size limit may have deleted every record of the lost span.

**Why it is not fixed.** Take two histories in which the survivor is killed at the same time. In the first, the other two brokers store sequence s and are destroyed. In the second, they store s, then
enough other records that the limit deletes s, and are destroyed. The surviving disk is the same in both. U9 demands that the retry of s is stored in the first and not in the second, and a first send of s looks like either.
The refusal is explicit and has a way out, whereas the other choice stores records twice without an error.

| Evidence that was considered | Why it was rejected |
|---|---|
| The topic's size on the survivor | It says nothing about the writes after the survivor stopped. |
| The length of the outage, times a maximum write rate | Nothing enforces such a rate. At 10 GB/s, it covers 100 s for 1 TB, which would pass the tester's script but not help an operator who takes minutes to accept a loss. |
| The capacity of the lost disks | It helps only with a limit that the topic can never reach. |
| A size limit that deletes nothing while a replica of an earlier stream is down | One stopped broker would let the topic exceed its limit without bound, against C6. |

**Test.** `NewRecordRefusalTest#namedProducerContinuesAfterARebuildIfTheSizeLimitHasDeletedNothing` is expected to fail. `#namedProducerContinuesAfterARebuildWithoutASizeLimit` is its control.
