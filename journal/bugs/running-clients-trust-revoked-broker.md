# A running Java client trusted a revoked broker

A model reviewer listed this as Q14, from reading.

**How it showed.** A client kept its connections to a broker whose certificate its CA file had revoked, and opened new ones, until it restarted.

**Cause.** It read the file once.

**Fix.** While it has connections, the client reads the file every 2 s, off its event loops. It loads changed contents after two equal reads, and closes the connections of revoked certificates. A missing or invalid file changes nothing.

**Test.** `RevocationTest#runningClientClosesItsConnectionToARevokedBroker`.

**Cost and limits.** One timer per TLS connection. The Python and TypeScript clients still read their file once, and the Helm chart's brokers share one certificate.
