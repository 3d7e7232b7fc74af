# A broker that had renewed its certificate survived its revocation

An independent model tester found this. The case is `cases/sites/renewed-broker-survives-revocation`.

**How it showed.** A minute after its current certificate was revoked, the broker still received new records and metadata.

**Cause.** Its open connections had the earlier certificate, which no list named.

**Fix.** A reload closes every connection whose peer has the subject of a revoked certificate. A list has only serial numbers, so if a new entry matches no open connection, all connections between brokers repeat their handshake.

**Test.** `RevocationTest#revocationEndsTheConnectionsFromBeforeARenewal`.

**Cost and limits.** Such a revocation resets the connections between brokers once, which can fail streams over. Whoever has the key of an earlier certificate can connect until that is revoked too, or expires.
