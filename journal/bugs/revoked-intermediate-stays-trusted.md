# A revoked intermediate CA stayed trusted if the CA file listed it

An independent model tester found this (`contracts/13`).

**How it showed.** A broker with a certificate of the revoked intermediate stayed a member, and new clients sent it their tokens.

**Cause.** Every certificate of the file was a trust anchor, which path validation does not check. Open connections were tested only against the certificates that the peer had sent.

**Fix.** A certificate is revoked if a list names it, or if each of its issuers in the file is revoked. That rule selects the anchors, and closes open connections.
Validating the open connections again was rejected: a reload during the renewal of expired certificates would close them all.

**Test.** `RevocationTest#revokedIntermediateOfTheFileEndsTheTrustInEverythingBelowIt`.

**Cost.** Only a file with a revoked authority adds signature checks to a handshake.
