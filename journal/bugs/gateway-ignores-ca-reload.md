# The HTTP gateway did not follow the reload of the CA file

**Found by** an independent model tester: `interfaces/04`.

**How it showed.** While `ca.pem` was invalid, a token's first request got 400. After a rotation of the CA, a token in use got `TLS_FAILED`.

**Cause.** Each client of the gateway read the file itself, once, past the validated copy of its broker.

**Fix.** A broker's `TlsContext` has an anonymous context, which presents no certificate and is replaced with it. All clients of the gateway use that.

**Test.** `GatewayTrustTest`.

**Cost.** None.
