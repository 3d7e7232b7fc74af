# A Kafka consumer was told that its request was malformed

**Found by** an independent model tester.

**Cause.** The listener refused `FindCoordinator` with `INVALID_REQUEST` and a message. The Java consumer logs that message only at the level DEBUG, and throws the fixed text of the code.

**Fix.** No code has a fitting text. The Java consumer now gets the listener as its coordinator, and reports that the node does not support `JOIN_GROUP`. Other clients get `UNSUPPORTED_VERSION`, with a message that only producers are supported.

**Test.** `KafkaIT#consumerOfAGroupLearnsThatGroupsAreUnsupported`.
