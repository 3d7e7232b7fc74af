# Short-lived producers

Every producer ID was kept for 7 days, under one limit for all topics. At 1.7 new producers per
second, new producers of every topic were refused after a week, and health said `ok`.

## Forgetting an ID without storing a retry twice

The rejected options were rejected by reasoning, and not built.

| Option | Result |
|---|---|
| The client releases its ID when it closes | A killed process never does. |
| A flag on first transmissions, which need no row | A first transmission can arrive after its retry. |
| A generation in the ID | A long-lived producer must change its ID with records in flight, and takes a row per generation. |
| A floor on positions | One leader with a fast clock would lock out every producer. |
| A send time per record, and a floor above the send times of removed rows | Chosen. It costs 6 bytes per section and 8 per row. |

The invariant needs no clock: a stored record is in a row whose send time is at least the record's,
or it is below the floor. Rows and floors merge by maximum, and every page carries the floor.

Two consequences were found by model review. The state log may be four times its compacted size, so
a restart reads the last floor first and skips removed rows. Tables never shrank, so bursts on
successive topics would have filled the heap; a chunk of 32 free rows now frees most of its memory.

## A limit per topic

An equal share would be about 500 IDs with 1,000 topics. Instead, above the old limit, a topic may
grow while it is smaller than the free space. The first topic stops where it did before, the second
at half of that, and so on.

## On real processes

Three brokers ran with the default 512 MiB heap on a shared machine, and each producer sent one record.

| Load | Result |
|---|---|
| 5,000 new automatic producers per second | 1,500,000 were accepted, and none was refused. |
| Then also 1,300,000 named producers on a second topic, and 100 automatic ones per second on a third | The second stopped at 577,618. The first, of similar size, was refused at times too. Health named both. The third stored 42,000 of 42,000. |
| A client is paused during 900,000 other producers and two restarts of all brokers | 182 records failed with `STALE_SEQUENCE`, and later ones were stored. None of 901,818 records was read twice. |

The first test of a late retry delayed a request on an old connection, and passed without the floor.
The mutation showed that, and the test now pauses the client.

## Wall clocks and restarts

Eight of about 3,000 simulated runs with expiry failed, for two reasons.

- **A restart made every row young again.** A page stores a row's idle time as of its checkpoint, and removal needed two
  idle minutes. With a restart every minute, no row was ever removed, and a full topic refused new producers for good.
- **Send times came from the coordinator's wall clock.** After it stepped back by 20 minutes, a healthy producer's first
  transmission was below the floor, and failed with `STALE_SEQUENCE`. After a step forward, rows stayed for hours.

| Option | Result |
|---|---|
| The client's estimate never decreases | On paper: new clients still fail, and a step forward lasts for the client's life. |
| The shard's replicated elapsed time | On paper: every broker needs a periodic lower bound of it, and it goes back after an accepted loss. |
| A logical clock per topic, `SendClock` | Chosen. Each copy runs with its monotonic clock, and copies merge by maximum through sections and pages. |

A row is now removed by its send time alone, and checkpoints store the clock. A leader drops the records of a client
that is over 30 s behind, and tells it the time and the first dropped serial. Records that no broker can have accepted then
get a new send time. A new client starts at 0, so its first automatic record to a topic costs one more round trip. An
ordinary rejection would have been less code, but it takes back other producers' records too, which then report `DUPLICATE`.
