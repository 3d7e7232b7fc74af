# New Kafka producers were refused after a loss of producer state

An independent model tester found this.

**How it showed.** After an accepted loss of producer state, a new idempotent Kafka producer stored nothing until `cluster acknowledge-loss`.

**Cause.** The listener uses named producers, which those keys accept only if the name states a time of first use after the loss. Every listener must derive the same name from the Kafka producer ID.

**Fix.** While the health shows an unacknowledged loss, a new ID has its time of issue, in units of 4 s, and its name ends with `~since-`. That leaves 13 random bits, so the first epoch adds 14.

**Tests.** `MetadataHandlerTest.producerIdIsDatedOnlyWhileALossIsUnacknowledged`, `IdempotenceTest.idFromAfterALossStatesItsFirstUse`, and `cases/frontends/kafka-producers-stop-after-producer-state-loss/verify`.

**Cost and limits.** A listener reads the health at most every 5 s per token while producers start, and a new producer waits up to 1 s for it. Other IDs have 41 random bits instead of 42.
Two producers that start within the same 4 s of such a period share a name with a chance of 2^-27. Their fingerprints then conflict, so Java and librdkafka start a new epoch.
A producer that has its ID from before the health showed the loss waits for the acknowledgement, as other named producers do.
