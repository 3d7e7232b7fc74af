# Kafka requests exhausted a broker's heap

Found by independent model testers: `limits/03`, `runtime/05`, `limits/01`, `limits/02` and `limits/07`.

## How it showed

Eight requests of 1 KB, 32 valid compressed batches, a few connections that read no responses, or 300 Metadata requests each ended a broker with `OutOfMemoryError`. Sixty stalled uploads from one address locked all other producers out.

## Cause

Only a request's frame and its finished batches were reserved. Decompression, Kafka's objects for each header, parsed requests and responses were not. Without tokens, all clients were one owner, and an exhausted budget closed the connection.

## Fix

`ListenerMemory` has pools for frames, for parsed requests with their responses, and for records and encoded metadata. A request waits for them in that order, in arrival order per owner, which is a token or an address.
Work whose size is unknown in advance runs in a bounded workspace, and never waits there: it reserves its result, or drops it and repeats the work once it has the memory.

`RecordReader` measures a record without objects, and records are converted one by one as they are sent. A Metadata response creates its partitions while it is encoded, and lists at most 900,000. Large responses reach direct memory in pieces of 64 KiB.

## Tests

`KafkaMemoryIT` fills all pools together in a heap of 512 MiB. `BatchDecoderTest`, `ProduceHandlerTest` and `MetadataHandlerTest` check each part, and `KafkaRequestFuzzTest` the new parser.

## Cost

With the default heap, eight compressed batches of up to 2 MiB are decoded at once, or one larger one, whose first 2 MiB are decompressed twice. A request or batch that has to wait is parsed twice.
Stalled connections still delay others of the same token or address, for up to 30 s at a time. No format changes.
