# Clients resumed TLS sessions for two days

**Found by** an independent model tester, on the HTTPS port.

**How it showed.** A session ticket was valid for two days, although `TlsContext` sets a timeout of 1 s.

**Effect.** A client checks no certificate when it resumes. One that keeps its sessions could thus go on connecting to a broker whose certificate had expired or was revoked, until that broker reloaded its own.
No client gained access: the HTTPS and Kafka ports check a token on each request, and the native port checks its peer's revocation and expiry after a resumed handshake too.

**Cause.** BoringSSL has a separate timeout for sessions of TLS 1.3, which Netty does not expose.

**Fix.** The brokers' JVM options turn tickets off, with the JDK's own property, which Netty also reads.

**Test.** `SecureHttpIT#sessionIsNotResumedAfterItsTimeout` fails without the option.

**Cost.** Each connection of such a client has a full handshake, as the timeout intended.
