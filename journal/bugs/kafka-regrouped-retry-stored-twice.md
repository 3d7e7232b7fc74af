# A Kafka client that regroups its retries could store records twice

An independent model tester found this by reading Sarama's source. Sarama itself has not run.

**How it shows.** A batch is stored, and its response is lost. The client repeats its records in other batches, with their original sequences. A batch that starts inside the stored one is refused once, and its repetition is stored.

**Cause.** The slots of a batch's later records look empty, so the listener saw a gap, and it accepts a gap at the second attempt.

**Fix.** A batch conflicts if the [declaration](kafka-fingerprints-overlap.md) of the batch before it reaches beyond its first sequence. That also holds if that batch is only partly stored.
The client gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. The manual no longer says that this error proves that the records are not stored.

**Test.** `RenumberedBatchTest.regroupedRetryStoresNoRecordTwice`.

**Cost and limit.** As with any conflict, the sequence is free again after 60 s, because KafkaJS would otherwise stop for good. A client that keeps repeating a batch after this permanent error for that long still stores it twice.
