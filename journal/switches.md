# Switches that are off by default

Each switch has a comment that says what it gains, why it is off, and when to turn it on. The list comes from the boolean fields of all options and settings classes, the options of `broker run`, the
environment variables, the Helm values and the Python and TypeScript clients. No setting of the broker's own records is a boolean.

| Switch | Gain | Why it is off | Comment |
|---|---|---|---|
| `stopOnFailure` | The stored records of each key stay a prefix of its sends. The [Kafka listener](kafka-listener.md) needs that. | One failed record stops all keys of the producer. | Lacked the reason and the use |
| `alwaysLinger` | Less broker CPU time if many slow, direct clients all wait for the [commit cycle](commit-cycle.md) | It slows a producer that waits for each acknowledgment. | Complete |
| `--take-ownership` | Retention frees the objects of a [restored](continuous-backup.md) cluster's source. | A drill would delete the history of a running source. | Was missing |
| `--ignore-namespaces` | A restore works without the source's tokens file. | Resent records are stored twice. | Was missing |
| `--no-isolation` | A token behaves like one of 0.2.0. | Two services with one producer ID [lose records](bugs/services-share-producer-ids.md). | Was missing |
| `--insecure`, and the Helm value | A trial needs no certificate or token. | Every host can read and change everything. | Was missing on the option |
| `--http-allow-origins` | Web pages can call the HTTP API. | A page of that origin acts with its visitor's access to the broker. | Was missing |
| `relayMode` of the Java client | [Fewer socket writes](delivery-relay.md) for workers with filters | It was slower on 90 brokers that were short of CPU. | Complete |
| `--kafka-listen` | Kafka producers | Another open port | Complete |
| The Helm value `shareNodes` | [One broker per disk](stored-replica-sets.md) of a node | A node's failure takes more brokers. | Complete |
| Flink's watermarks and `setContinueAfterDataLoss` | [Event time; reading past a loss](flink-source.md) | Only the job's owner can decide. | Complete |

These are not counted as switches: options that select what one command reads or prints (`stopAtEnd`, `--json`, `appendTime`), confirmations (`--accept-data-loss`), the rights of a token,
the location of an archive or a certificate, the options of local trial clusters, and the injected disk delays of tests.
