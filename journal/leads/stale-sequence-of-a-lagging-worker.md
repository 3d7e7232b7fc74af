# `STALE_SEQUENCE` for a record that was never sent

Two workers shared a producer ID, and derived their sequences from event IDs. Once one was 7 million records behind the other, all of its new records were refused.

The leading worker left one gap per record, and the lagging worker's sequences lay in those gaps. Brokers bound the gaps that they remember, so they had dropped the oldest ones.
No broker can avoid that. Arbitrary sequences need at least one bit each, so bounded memory has to forget some, and it then cannot tell a new record from a repeat. Accepting the record could store a duplicate, and `DUPLICATE` could lose it.
The refusal is explicit, and stores nothing.

What the workers needed was an exactly-once pipeline. Its [outbox](../pipeline-outbox.md) has one ID per session and no gaps, so the limit does not apply. The error and the manual now name the shared ID as a cause.
