# Running clients and some brokers ignored a revocation

Independent model testers found these by reading (Q14 and `contracts/LEADS.md`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Python or TypeScript client kept sending its token to a revoked broker. | It read its CA file once. | Before a request, it checks the file at most once a second, and replaces its connections after a change. TypeScript has the option `caFile` for that. | `test_running_client_leaves_a_broker_once_its_ca_file_revokes_it` |
| A broker whose own certificate had expired kept accepting revoked peers. | It refused the three TLS files together. | After a refusal, the lists of a valid CA file still close the connections of revoked peers. | `RevocationTest.brokerWhoseOwnCertificateIsRefusedStillAppliesRevocations` |
| One broker of the Helm chart could not be revoked alone. | All pods shared one certificate. | `security.podCertificatesSecret` mounts one certificate and key into each pod. | `test_each_pod_serves_its_own_certificate_and_sees_no_other_key` |
| A key in another format gave an error without the remedy. | The message was Netty's. | It names PKCS#8. | The same test of `RevocationTest` |

An independent model tester found that the first TypeScript version took a file that was cut inside a certificate for a valid one. It now parses each certificate, and the same test covers that.

## Cost and limits

A client reads its CA file once a second while it sends requests. It uses a change once the file is a second old, so that a partly written file drops no list. Requests that are already running continue.
A broker with refused files completes the handshake with a revoked peer before it closes the connection. If all brokers share a certificate and you revoke it before you replace it, they now disconnect from each other.
Kubernetes does not update a file that is mounted by its subpath, so a pod needs a replacement for a renewed certificate. The chart's test emulates the kubelet.

This fix caused [a regression with comments in the CA file](commented-pem-breaks-ca-file.md).
