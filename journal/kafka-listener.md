# The Kafka listener

## Problem

Devices, Debezium and MirrorMaker speak Kafka's protocol. A prototype showed that their records can go through the Java client, with one named producer for each Kafka producer, epoch and partition.
It also served Kafka consumers. That shows offsets, and it made Kafka Streams silently wrong, so the listener only takes records in.

## Order across listeners

This describes release 0.3.0. Since 0.4.0, the listener [asks the leaders](bugs/kafka-acknowledged-record-dropped.md), and refuses only after a gap.

Kafka refuses a batch whose sequence does not follow the partition's last one. Rangelog spreads a partition's sequences over many leaders, so no listener knows that sequence.
The prototype had one listener, and missed what follows: when the leader changes, the Java client sends new batches to the new one while earlier ones are in flight at the old one.

| Option | Result |
|---|---|
| Accept every batch | `KafkaIT` failed within 10 s, before its first kill or pause: a key had the value 44 where 38 was expected. |
| Give each partition one fixed leader | The leader still changes at a failure, and it would need an election. |
| Ask all leaders for the producer's sequences | It needs a new request, and one unavailable range blocks it. Not built. |
| Refuse a batch after a gap once | Chosen. A client repeats a batch only when the earlier ones have completed. It costs one retry for each change of connection. |

The first version waited for the repetition of the *first* refused batch. A producer that repeated it elsewhere, and came back later, was then refused until it left again. `KafkaIT` showed that on its second complete run, as a stall of 60 s.

Within a connection, `stopOnFailure` keeps the stored records of each key a prefix. A batch also fails with the error of an earlier one, because a client renumbers the batches behind one that it gives up.
The same reason makes the refusal at sequence 2^30 wait for the earlier batches. A client that gives a batch up by its own timeout can still renumber a partly stored one. That is from reading librdkafka's design, and was not reproduced. The manual states the limit.

## Other choices

- **Addresses.** Older Java clients never return to their bootstrap addresses, so `Metadata` must list all brokers. Registering a second address would change a replicated format. One port offset for all brokers needs none.
- **Partitions.** MirrorMaker writes to the source's partition numbers. A fixed large count would cost every producer that many IDs, so the count is a topic setting. Reusing the topic's range count would do the same to topics with thousands of ranges.
- **Nulls and create times** are text headers. A new record format would have changed every client, and filters work on headers.
- **Memory.** The requests use a second instance of the HTTP API's `ProduceBudget`. Kafka's record iterators and `SnappyInputStream` allocate the sizes that their input declares, so `BatchDecoder` decompresses within a limit first.
- **Fetch** is advertised, because librdkafka derives its record format from it. With an error for the whole response, the Java consumer retried silently for 60 s. It reports an error of a partition.

## Measurements

One kcat process sent 2 M JSON records of about 230 B to three brokers, five times, on 32 cores with a load average near 100. The listener's threads took 2.6 to 3.2 µs per record, with and without compression,
which is 310,000 to 380,000 records/s per core. Half of that is the Java client's I/O thread. It excludes the brokers' storage and replication.

`KafkaRequestFuzzTest` ran 7.5 M inputs in 91 s without a failure.

With a quota of 1 MiB/s, kcat took 14.7 s for 60,000 records of 12.8 MiB, and none failed. In `MigrationTest`, the broker was killed after MirrorMaker had copied about 6,800 of 300,000 records, and the copy was exact.
