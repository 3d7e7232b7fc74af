# A broker's certificate could not be revoked

**How it showed.** Whoever had the key of a retired machine kept a broker's full access until the CA was replaced, and its open connections outlived even that.

**Fix.** The CA file may hold X.509 revocation lists, which the JDK parses and queries (`CaFile`). A revoked certificate fails the handshake on either side.
`TlsContext` also keeps the chain of each open connection, and closes the revoked ones at a reload. It checks a chain again when its handshake ends, since that may have begun before the reload.

| Option | Why not |
|---|---|
| A separate `--tls-crl` file | Turning it on would need a restart, and clients would need an option too. They must refuse a revoked broker, which would otherwise collect their tokens. |
| PKIX's own revocation checking | It refuses every certificate whose CA has no current list. One forgotten renewal would stop the cluster. |
| Validating all open connections again at a reload | It would also end those of expired certificates, which a renewal lets continue. |

**Test.** `RevocationTest`, on loopback sockets, with a list whose next update is overdue.

**Limits.** Running clients do not reload the file. The lists' signatures are not checked, because whoever can write the file can add a CA anyway.
