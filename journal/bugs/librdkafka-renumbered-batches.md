# librdkafka stores records twice after it gives one up

Found by an independent model tester: `connectors/05`. It is not fixed, because no broker can.

When one record times out, librdkafka sends its other unacknowledged records again, in a new epoch and from sequence 0. A broker that has stored their first requests sees equal contents under other sequences.
An application that sends equal records after a give-up produces the same requests, and those must be stored. Nothing in the protocol tells the two apart.

The case's steps ran three times against one broker of Apache Kafka 4.4.0, with librdkafka 2.0.2. Record 1 timed out, and 2 to 4 were acknowledged once in each run.
The topic had `0 1 2 3 4` once, and `0 1 2 3 4 2 3 4` twice, which is what Rangelog stores. The result depends on whether the resumed broker reads the old connection before the new one.

A `message.timeout.ms` that outlasts the outages avoids it. `RenumberedBatchTest` has it as an expected failure.
