# Tests that the cheaper deliveries changed

No limit, timing, workload or seed of a fault test changed.

| Test | Change | Reason |
|---|---|---|
| `ConsumerTest#filterHoldsOnABrokerThatIgnoresIt...` | It is now `filterReachesTheBroker...`, with the same assertions. `FakeConsumeConnection` applies the filter of the request. | The client no longer filters. Only brokers of 0.2 ignored filters, and no client of 0.5.0 connects to them. A broker that sends too much now shows in the simulator's and the benchmark's checkers. |
| `DeliveryEncoderTest` | It turns each prepared delivery into a frame, and its random chunks have stored pages. | A small delivery is encoded later. One assertion was added. |
| `DeliveryCheckerTest`, `FlushDelayTest` | They follow two changed signatures. | |
| The benchmark's `DeliveryChecker` | Its bits are in `DeliveredSequences`. It skips the search for an inversion while no key has a gap, when that search found nothing. | Speed. The comparison with a model on 5,000 histories is unchanged, and `DeliveredSequencesTest` is new. |
| `fleet-json.json`, `fleet-steps.json` | A generator has 4 consumer threads instead of 2. | See [the journal](../delivery-cost.md#why-some-generators-lagged-for-minutes). The brokers' load is the same. |
