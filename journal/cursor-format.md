# Cursor format

## Problem

A cursor is a step function over the 64-bit hash space, and applications store one after every batch. A whole-topic cursor
has to stay below 8 KiB on 90 brokers, which allows about 16 bytes for each of some 500 runs. It also has to tell a damaged
cursor from a foreign one, and a foreign one from that of a deleted topic.

## Options

Only the last row was built. The other sizes are arithmetic.

| Encoding of one run | Bytes |
|---|---|
| First hash, last hash and position, fixed width | 24 |
| Varint length and varint position | About 17: a length has its set bits at the top, and a position is Unix nanoseconds |
| Buddy tree, one bit per node | Smallest for ranges, but `split(3)` makes boundaries that are not buddy boundaries |
| **Length without its trailing zero bits; position as distance from the highest** | 2 to 4, plus 1 to 7 |

A test with 500 runs on 15-bit boundaries and positions spread over an hour stays below 10 bytes per run, after a 26-byte
header and checksum. Cursors of a 3-broker cluster had 28 to 43 bytes, also after 148 handoffs.

## Choices

- Positions are distances from the highest one, not from the previous run. A distance is then never negative, and one idle
  run costs its own bytes only.
- The cursor holds a hash of the topic name beside the topic ID. With the ID alone, "another topic" and "deleted and
  created again" look the same.
- `split(n)` rounds its boundaries to 2^-12 of a slice, so that they stay short. They depend on the keys only, so
  workers that split at different times get the same slices.
- Unpadded Base64 has unused bits in its last character, which the checksum cannot cover. `parse` therefore encodes the
  bytes again and compares the text.

## Cursors without computing them

A batch offers a cursor after each record, also after later polls. Copying the step function per frame costs O(runs), for 600
consumers. A consumer instead keeps an immutable chain of (intervals, position) advances, and folds it into a new base every
256 links. A record points at the link before its frame. A frame holds every record of its intervals in position order, so one
more link, at the record's position, is the cursor after it.

A read to the end drops the records above its end line, but frames advance past that line. The cursor is therefore capped at
the line. `mutations/client-cursor-stops-at-end.patch` removes the cap, and a resumed consumer then skips records.
