# A listener could issue plain producer IDs after the finalization

An independent model tester found this by reading. It was not reproduced on real processes.

**Effect.** The producer is recognized by its sequences alone, so it can lose records as in 0.3.0.

**Cause.** The listener asked only its own broker, which reports an old feature version until it has joined its cluster or learned of the finalization.

**Fix.** Before it issues a plain ID, the listener reads the version from the cluster's status. Without any answer, it closes the connection.

**Test.** `MetadataHandlerTest.clusterDecidesAFeatureThatTheBrokerDoesNotKnow`.

**Cost and limits.** Until the finalization, each new idempotent producer takes one status request. While that fails, the listener uses its previous answer.
