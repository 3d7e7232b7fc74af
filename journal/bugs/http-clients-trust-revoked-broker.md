# The Python and TypeScript clients sent their token to a revoked broker

An independent model tester found this (`contracts/01`, `trial/02`, `contracts/03`, `field/04`).

**How it showed.** Both clients ignored the revocation lists of the CA file. One broker that refused a token, or had an expired certificate, failed a third of the clients.

**Cause.** Neither runtime consults those lists by default, and the failover took one broker's refusal for the cluster's.

**Fix.** Each handshake looks its verified chain up in the file's lists, as the Java client does. OpenSSL's own check was rejected: it refuses every certificate of a CA whose list is missing or overdue, so a forgotten list would stop all clients. A refusal now moves the call to the next broker, and ends it once three or all URLs agree.

**Test.** `RevocationTest` and `test_refusal_counts_only_if_the_other_brokers_agree` of `test_faults.py`.

**Cost.** The packages depend on `cryptography` and `@peculiar/asn1-x509`. Python before 3.13 has the verified chain only as a private attribute. With a list, Node.js resumes no TLS session. A wrong token takes three requests to fail.
