# New Kafka producers are refused after a loss of producer state

An independent model tester found this. It is open, and no fix was built. The case is `cases/frontends/kafka-producers-stop-after-producer-state-loss`.

**How it shows.** After an accepted loss of producer state, a new idempotent Kafka producer stores nothing until `cluster acknowledge-loss`.

**Cause.** The listener uses named producers, which those keys accept only if the name states a time of first use after the loss.

**What a fix needs.** Every listener must derive that time from the Kafka producer ID. The ID has 42 random bits, and a time would leave too few to keep two producers apart.
