# The last broker could not create a topic after an accepted loss

**Found by** an independent model tester.

**How it showed.** With two of three brokers declared lost, sends succeeded, but `topic create` timed out.

**Cause.** `InitialPlacement` required a live majority of the selected brokers, before those that are declared lost were left out.

**Fix.** It requires a majority of the replicas that the stream will have.

**Test.** `LastBrokerTest`.

**Cost.** None.
