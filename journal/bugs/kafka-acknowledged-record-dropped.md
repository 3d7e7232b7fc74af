# The Kafka listener acknowledged records that it had not stored

Found by independent model testers: `connectors/07`, `connectors/08`, `field/09`, `connectors/01` and `connectors/12`.

## How it showed

After a reconnect, KafkaJS records were acknowledged and dropped, stored twice or reordered. After a lost response, a waiting send was dropped. After librdkafka's epoch had wrapped, every record was dropped. After 2^30 records, every send of KafkaJS failed.

## Cause

The listener deduplicated by sequence alone, so any reuse of a sequence was a "duplicate". It did not know a partition's state, so it refused the first batch of each connection, and stored the request's other partitions.
KafkaJS 2.2.4 (`sendMessages.js`) takes back the sequences of all partitions after any error, and numbers each attempt anew. librdkafka bumps its epoch modulo 2^15.

## Fix

- **The sequence names the batch** (`BatchSpan`): `slot * 2^24 + hash % (2^24 - 2^17) + 1 + index`, where the slot is the base sequence plus 2^31 per wrap.
- **A new connection asks the leaders** for the ID's spans, after a barrier (`SequenceLookup`, `SequencePages`). It continues if the five batches before are complete, waits up to 2 s for them otherwise, and refuses a batch whose sequence another holds.
- **A request is validated and admitted whole** before any batch is sent. Unless the client is known to repeat batches exactly, one refusal stores nothing, and a permanent error comes first in the response, because KafkaJS reads only the first.
- **Old spans are retired.** When the fifth later batch arrives on the same connection, the client has seen the acknowledgement. The listener then reports the whole slot as stored, which joins the spans.
  Any record in a retired slot is a duplicate, so a batch with a duplicate is acknowledged only after a lookup shows that its slot is not retired.
- Only IDs issued at feature version 0.4 use this. They have a prefix of 20 bits. Other IDs keep the mapping of 0.3.0, so their retries are recognized by both releases.

## Departures from the design

- One span per batch would have filled the span budget of 2 million within minutes at 10,000 batches/s, and kept it full. Hence the retirement.
- The wrap count is in the sequence, not in the ID, whose earlier generations would expire and could not be found. That leaves 24 bits of hash, not 32, and a limit of 2^39 records per partition and epoch.
- The hash includes the timestamps for the Java client and librdkafka, which the ID records. Otherwise equal heartbeats after a wrap of the epoch would count as repetitions.
- A gap can be permanent, after an expiry or a loss, so the rule "refuse once, accept the repetition" remains for it.

## Failed attempts

- The first version refused a reused sequence for good. `KafkaReconnectIT` showed that KafkaJS gives up stored sends by itself ("Broker not connected"), after which all sends of the partition failed.
  Now another batch may take the sequence after 60 s, and the listener fails a late repetition of the displaced one (`SequenceConflicts`).
- A connection continued its run without a lookup, although the client had used the next sequence on another connection. That is now exact within one listener. Across listeners, a client without exact retries needs a lookup after a pause of 200 ms.

## What remains

- Concurrent KafkaJS sends can store a record twice, if its first request is stored only after the lookup of the send that took its sequence. They can be reordered by KafkaJS's own retries. Nothing acknowledged is missing then.
- A producer whose ID predates the finalization keeps `connectors/01`, `08`, `12` and `field/09` until it restarts. Refusing its duplicates would fail every true retry during the upgrade. The whole-request refusal fixes `connectors/07` for it.
- Two different batches with one base sequence get overlapping spans with a probability of about their record count in 2^24. One producer of 0.3.0 in 2^20 has an ID with the new prefix.

## Tests

`IdempotenceTest`, `SequenceLookupTest`, `KafkaUpgradeIT`, and `KafkaReconnectIT`, which runs the Java client, librdkafka and KafkaJS through lost responses. The patches `mutations/kafka-*.patch` remove four of the rules.
`RenumberedBatchTest` has expected failures for the first two remaining issues. Two runs of `run_kafka_faults`, with 42 faults and 420,000 records, were exact, also for concurrent KafkaJS and for kafka-python 2.3.0.

## Cost

[Timed runs](../correctness-costs.md#the-kafka-listener-in-040) of a Java producer gave 25.3 µs of broker CPU time per record before and 24.3 µs after, which is within their noise. The table counts the added work.

| | Before | After |
|---|---|---|
| Per record | One parse, into Kafka's objects | Two parses without them, one XXH3 of its bytes and one of 24 bytes, and one check of its result |
| Spans per producer and partition | 1 | Up to 6 for each connection that it has used, and a row object. The span budget trims the oldest. |
| Per batch, on the wire and in the block | Usually one span | Up to 6 reported spans, and sequences of up to 9 bytes |
| New connection, per partition | One refusal and retry, except at sequence 0 | One barrier on every stream of the topic |
| Repeated batch | Nothing | One more barrier |
| Other clients than Java and librdkafka | | A barrier after each pause of 200 ms. They wait while any key of the topic is unavailable. |

Above about 300,000 such rows on a broker, the budget can trim a batch that is still repeated. It then fails with `UNKNOWN_SERVER_ERROR`.
