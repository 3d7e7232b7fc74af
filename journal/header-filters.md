# Header filters

A service that needed 5% of the events received them all. A filter tests header values for equality, membership or a prefix. These are the decisions in the client and in groups.

| Question | Choice | Why |
|---|---|---|
| A broker of the previous release | The client also applied the filter, until 0.5.0 dropped brokers of 0.2 | An error would stop a consumer at each failover in mid-upgrade. The second test hides a broker that sends too much, so the simulator checks the frames. |
| Does a cursor name its filter? | No | A cursor is a set of positions, and stays valid with any filter. |
| Does a group? | Yes, from its first worker | A worker with a narrower filter would commit past records that the others need. An old client sends none, and is refused like any other. |
| Does a reset clear it? | No | The first worker after the reset could then change it by mistake. |
| `type=` and `a=1,b=2` | Errors | An unset variable, or a second condition in a list of values, would silently skip records. |
| A malformed header | Meets no condition | Brokers store headers unchecked, and one record must not stop a consumer. |
| A group's lag | Two probes | Only matching records are lag, but any record can expire the cursor. A token without `consume` gets only the unfiltered probe, since prefixes would reveal header values. |

A condition's values are sorted, and those that a prefix covers are removed. One binary search then decides it, and equal filters have equal bytes.

The simulator derives each record's headers from its ID, and computes the expected result from that ID, without `HeaderFilter`.

No command changes a group's filter. A new group can start after the old one's cursor.

## Sixty distinct filters

Each distinct filter parsed every record of a chunk. With 200 groups of 60 filters at 30,000 records/s, that was 35% of a broker's delivery threads. From a chunk's second filter on, each record now has a Bloom filter of
64 bits over its headers, and a filter parses only the records that pass it. The share fell to 8%, or from 191 to 49 samples, in one profile each on a busy machine. Prefixes, and conditions with over 16 values, still parse every record.

## An index by header value

A broker of the fleet evaluates up to 197 distinct filters, and with signatures each still visited every record. `HeaderIndex` replaces them. It reads a chunk once per header name, and keeps the distinct values in sorted order with
their records. A value or a prefix is then a binary search. A chunk's first filter still scans, because a lone replay of a header with unique values would otherwise pay for a sort that nobody reuses.

The table shows one thread's CPU time to encode a flush of three streams for 197 distinct filters, each of which passes one JSON record in 60. It includes building the chunks, and no socket. Old and new ran alternately three times on a busy machine.

| Records per stream and flush | Signatures, µs | Index, µs |
|---|---|---|
| 33 | 442, 458, 499 | 400, 432, 397 |
| 330, which is 10 ms of the fleet's peak | 2,397, 2,215, 2,057 | 1,415, 1,146, 1,211 |
| 1,320, which is 40 ms | 7,467, 7,372, 7,491 | 3,896, 3,723, 3,629 |

What remains is about 0.7 µs per subscription and flush, and the copy of the matches.

On the 90 brokers, matching was still 18% of the delivery loops, because each of the three loops builds its own chunks and indexes. Three small changes followed. The values are collected in a hash table and sorted afterwards,
a loop with several filters skips the first scan, and a filter without a match encodes no frame. In three alternating runs, the rows above went from 285-436 to 272-322, from 940-1,494 to 725-1,280, and from 3,133-3,779 to 2,116-3,115 µs.
The loops cannot share chunks, since each flushes at its own times. One loop for all filtered sessions would share them, but would need about 0.6 cores at the peak.
