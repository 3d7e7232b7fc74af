# Invalid tokens locked out the valid one

**Found by** an independent model tester: `interfaces/14`.

**How it showed.** While 100 connections sent invalid tokens, requests of the only valid token got `OVERLOADED`.

**Cause.** `ClientPool` opened a client for any bearer text, and kept its slot until three handshakes had been refused.

**Fix.** The gateway looks the token up in its own broker's table before it touches the pool. Without TLS a client sends no token, so all
callers share one client, whatever their `Authorization` header says.

**Test.** `GatewayTokenTest`.

**Cost.** A new token works over HTTP only once this broker has loaded it. Before, another broker's file could admit it.
