# Tests that the changes to delivery replaced or changed

| Test | Change | Replacement |
|---|---|---|
| `HeaderSignaturesTest` | Deleted with its class | `HeaderIndexTest`, which requires exactly the matches of a scan |
| `HeaderFilterFuzzTest#matchHeaders` | It checked that a signature skips no match. | It checks that the index gives the same answer as the filter. |
| `CompressionTest#onlyTheConsumerThatAsks...` | Compression is the default. | `eachConsumerGetsOnlyTheCodecThatItAccepts`, with the same faults and a third consumer of 0.4.0 |
| `ConsumeConnectionTest`, `DeliveryEncoderTest`, `ChunkReaderTest` | New signatures, and zstd beside LZ4 | The same assertions |
| `CatchUpOrderTest`, `DeliveryCostTest`, `LaggingConsumersTest`, `LowBandwidthTest`, `ReplicaSelectionTest`, `SaturatedLinkTest`, `SharedConnectionBacklogTest`, `SlowLinkTest` | They call `disableCompression`. | Their consumers thus keep the old default. The values are mostly zeros, so compression would remove the load. |
| Scripted tests that hold or count `DELIVERY` frames | They match all three frame types, through `Frames.isDelivery`. | The same assertions |
| `ReaderStyle` | 70% of the random readers accept compression instead of 30%, and so does the final read. | No draw was added. |
| `ReplicaSelectionTest#heartbeatsThatWaitBehindABacklog...` | Its late consumers now race another replica, so it ignores the subscriptions of probes. | It still allows one real subscription per consumer, so a closed socket or a move fails it. |
| `ConsumerPathTest#consumerBacksOffWhileTheClusterIsDown`, new in this release | The client's backoff per address lowered the late attempts below its minimum of 3, which only showed that attempts are counted. | It requires attempts in the first 20 s instead, with the same maximum. |
| `ForwardingFuzzTest` | Its loop of arbitrary frames is shared with the new target for relays. | The same assertions |
| `TestClient` of the broker's tests | It ignores `ROUTE_HINT`, which producers now get. | It still fails on any other unexpected frame. |
