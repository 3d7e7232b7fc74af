# Two services that chose one producer ID or group lost records

An independent model tester found this on real processes. It needed no fault and no operator.

**How it showed.** Two tokens sent sequences 0 to 99 under the ID `main`. The second got `DUPLICATE` for all 100 records, and none was stored.
A second service that joined the group `main` committed past records that the first never saw.

**Cause.** Rights named only topics. [That was a decision](../security.md), and it was wrong for a topic with 600 services.

## Fix

A token has group patterns and a *producer namespace*, and `token create` gives each name its own.

**Groups** are checked by name at each join and heartbeat. That needs no stored state, so it survives every loss. The default patterns are `NAME` and `NAME.*`.
Tokens and groups have the same alphabet, so no separator is safe by itself, and `token create` refuses a default that overlaps another token's.
Prefixing the names silently would let both services keep `main`, but operators, lag metrics and SQL rows would then disagree about a group's name.

**Producer IDs** are mapped where a request's section is read (`PendingRequest`). Span reports, refusals, lookups, blocks and tables all come later, so they see only the mapped ID.
Forwarded channels and the HTTP gateway already present the client's token to the leader.

| Option | Why not |
|---|---|
| Patterns for producer names | The wire has only a 128-bit hash, which the client chooses. |
| An owner in each producer row | Tables merge by union, so two leaders could each admit another owner. |
| An XOR, or a public hash of the token's name | A token without a namespace could compute another's stored ID. |
| The token or its name as the namespace | A rotation, a rename or the upgrade would store retries twice. |
| A random key in each token's line | A leaked token is deleted first and replaced afterwards. Its key is then gone, and the outbox's resends are stored twice. |
| **Chosen:** one key per file, from which HMAC derives an AES key per namespace name | |

With one key per file, a line that is pasted into another file would silently mean another namespace. Each line therefore has the namespace's fingerprint, and a
mismatch refuses the file. The fingerprint is no secret, so a backup can list it.

**The upgrade.** Release 0.2.0 refuses the header of version 2. `token create` works offline and cannot know whether an upgrade is finalized, so it never converts a file: `token upgrade` does.
Until the finalization, a running broker refuses to reload version 2. A starting broker does not know its cluster's version yet, so it refuses the namespaced produce connections instead.
Brokers compare a hash of their tokens, which was that of a Java record's `toString`. A new component would have made every upgraded broker count as impaired, so that text is now explicit.

## Cost

One AES block per section of a named producer: 23 to 25 ns in a loop of 20 M dependent calls, on a busy AMD EPYC machine. Automatic IDs and the records within a section cost nothing.
A cold JVM parses 600 tokens in 0.15 s, and 60,000 in 1.2 s. The tokens file now holds a secret.

## Tests

`TokenRunTest` runs simulations in which all client hosts choose the same IDs, and rotate their tokens at a restart. All six fail without the mapping.
`SecureHttpIT#servicesShareNoProducerIdOrGroupAndARotationStoresNoRetryTwice` and `SecurityIT#groupsNeedTheRightsOfTheirTopic` use real brokers.
`ProducerNamespaceTest`, `TokenTableTest`, `TokenCommandTest` and `TokensFileFuzzTest` cover the file.

## Limits

Tokens without a namespace, and clusters without tokens, still share their IDs. Deleting the last such line of a name and then creating the name again gives it a namespace.
A broker remembers no earlier file across a restart, so only running brokers refuse a changed namespace.

No fix is possible without an identity: a second service's request with the same ID and sequence equals the first service's retry, except for contents that a retry may change too.
`cluster status` therefore names the tokens that have no isolation (`QuotaTest#onlyAClusterAdminLearnsWhichTokensLackIsolation`).
