# librdkafka reported the offsets 0, 1, 2 and so on

Found by an independent model tester: `connectors/10`.

The listener answered with the base offset -1. librdkafka adds each record's index to that, so all records of a batch but the first had offsets that looked valid, and repeated.

No base offset makes librdkafka report -1 for every record. A client that names itself as librdkafka or one of its bindings now gets minus the record count, so that every offset is negative. The manual says that instead of "always -1".

`ProduceHandlerTest.noRecordGetsAValidOffset` checks the base offsets. It costs nothing.
