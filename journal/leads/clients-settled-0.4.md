# Leads on the clients, connectors and tokens, and what became of them

A model fixer settled these leads of independent model testers. "By reading" means that nothing was run. The names in links are files of `journal/bugs`.

## Fixed

| Lead | Journal |
|---|---|
| A small stored batch inside a large new one | [kafka-fingerprints-overlap](../bugs/kafka-fingerprints-overlap.md) |
| Kafka clients that regroup their retries | [kafka-regrouped-retry-stored-twice](../bugs/kafka-regrouped-retry-stored-twice.md) |
| A broker that has not joined issues plain producer IDs | [kafka-plain-ids-after-finalization](../bugs/kafka-plain-ids-after-finalization.md) |
| `retention.bytes=0`; concurrent `CreatePartitions`; MirrorMaker after new partitions | [kafka-listener-refuses-available-producers](../bugs/kafka-listener-refuses-available-producers.md). `retention.ms=0` was already refused. |
| `HybridSource` | [flink-hybrid-source-skips-records](../bugs/flink-hybrid-source-skips-records.md): it is refused. |
| Python's sends after its flush at exit | [python-late-sends-dropped](../bugs/python-late-sends-dropped.md) |
| A session that ends with one `NO_RESPONSE`; abandoned copies that fill a gateway's buffer and fail sends | [http-clients-ignore-long-retry-timeout](../bugs/http-clients-ignore-long-retry-timeout.md). The copies still stay for 30 s. |
| The commit of `DATA_LOST` over HTTP covers unseen records | [http-worker-repeats-data-lost](../bugs/http-worker-repeats-data-lost.md) |
| An empty or repeated `event-id` | [examples-repeat-resent-records](../bugs/examples-repeat-resent-records.md) |
| A cut tokens file; a note with `=` | [refused-tokens-file-cancels-revocation](../bugs/refused-tokens-file-cancels-revocation.md) |
| One hash in two lines | It was already fixed, and now has `TokenLoaderTest.hashInTwoLinesKeepsOnlyTheRightsOfBoth`. |
| `loadedBytes` before the parse | [idle-java-client-keeps-ca-file](../bugs/idle-java-client-keeps-ca-file.md) |
| Key formats; a reload that is all or nothing | [revocations-miss-running-processes](../bugs/revocations-miss-running-processes.md) |
| The guard's redirects; a refused worker that reports `CLOSED` | [refusals-of-a-consumer-misreported](../bugs/refusals-of-a-consumer-misreported.md) |
| `consume` for a reset or skip; key hashes in a group summary | They were already fixed. `RequestGuardTest.movingAGroupNeedsBothRightsOnItsTopic` and `onlyAConsumerLearnsKeyHashesFromAGroup` pass. |
| A failed poll after `DATA_LOST` over HTTP | [http-worker-drops-loss-after-failed-poll](../bugs/http-worker-drops-loss-after-failed-poll.md) |
| A quota's delay after a refused record | [quota-delay-expires-queued-batches](../bugs/quota-delay-expires-queued-batches.md) |
| About 40,000 resets outgrow a claim | [http-bodies-limit-cursors](../bugs/http-bodies-limit-cursors.md) |
| Flink's `requestProgress` with a missing token file | It was already fixed, and has `CursorEnumeratorTest.failedProgressRequestReadsTheClientConfigAgain`. |
| `token create` takes no lock | It was already fixed (`TokensFile.lockFile`). |

## No fix is possible

| Lead | Journal |
|---|---|
| KafkaJS's fingerprints omit timestamps | [kafkajs-equal-send-after-give-up](../bugs/kafkajs-equal-send-after-give-up.md) |
| Flink's `latest` before the first task | [flink-jobmanager-moves-start](../bugs/flink-jobmanager-moves-start.md) |
| librdkafka renumbers after a new epoch | [librdkafka-renumbered-batches](../bugs/librdkafka-renumbered-batches.md). Its trigger at sequence 2^30 is gone. |

## Intended, by reading

- A quota's delay of over two minutes can give `STALE_SEQUENCE` near the limit of IDs, and a throttled token's sends do not time out. The manual states both, and the Java client does the same.
- The lag of a group waits for the debt of a token with `consume`, because it reads records. A test in the simulator showed 2 s, and the report then says that it is inexact.
- Large heads that exceed their budget lose their connections without a status. Only closing frees the decoder's buffer, and such a request has no effect.
- An evicted entry of the gateway's `ProducerCache` costs one lookup of the topic. The caller supplies the send time and `established`, so no outcome depends on the entry.
- Each reload of the tokens closes idle HTTP consumers, so that no revoked token gets prefetched records.
- `token upgrade` keeps the file's mode, because the brokers may run as another user. A rotation inherits no rights, and `groups=` needs version 2, as the manual says.
- A line with a new name and a new namespace is a new service to a restarted broker, as in the manual's procedure for isolating one. The comments that `token create` writes keep a missing name's namespace after a restore.
- A client whose CA file alone has a revocation can reach that broker through a forwarder, because brokers trust each other. The manual now says to give the brokers the list before any new token.
- Kafka producers without idempotence, and a change of the partition count, have no promise of order. A Flink job without a checkpoint whose start has expired fails with `CURSOR_EXPIRED`. The reserve within a record's 1 MiB is in the manual.
- `from=latest` in a repeated long poll starts anew, as the manual says.

## Run by an independent model tester, without a violation

- aiokafka and kafka-python under faults, and Java and librdkafka bursts of 8 MB under a quota of 100 KB/s, although no response has `throttle_time_ms`.
- Temporary producer IDs across a restore and two accepted losses.
- Flink on a standalone cluster, with unaligned checkpoints, restores and an accepted loss.

## Open

- [One token can use up a topic's producer IDs](../bugs/one-token-uses-up-producer-ids.md). It has a test that is expected to fail.
- Not run: kafka-go, franz-go and current Sarama; Flink with watermark alignment or 65,536 splits.
- By reading, and without a test: a broker that restarts while a topic's shard is unavailable serves that topic only to tokens with `*` until the shard returns.
- Before the finalization, `~since-` in a Python or TypeScript producer's ID uses the client's clock.
