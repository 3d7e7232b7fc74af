# Damage on every disk at once

## Problem

The audit flipped one bit in a different record of each of three write-ahead logs. Each log ended at its flip, the keys
waited for `--accept-data-loss`, and the command gave up every record behind the last flip, although each had two or
three intact copies. Reading the other formats showed worse: one flip in each broker's manifest, or in each copy of a
shard's snapshot, destroyed the metadata, and one flip in each copy of a block lost that block.

## Options

| Option | Covers | Decision |
|---|---|---|
| Read on behind the damage, and join the copies | Any damage at different writes | Built, but not enough. Members take snapshots at different indexes, so snapshots cannot be joined. Nobody knows what a destroyed write held, so a quiet stream's last block may have been in it, and the operator is still needed. |
| Correct single bits with the existing CRC32C | Everything, with no format change | Rejected on paper. A torn frame of 1 MiB would be "corrected" wrongly once in 512 power losses. |
| A second, independent CRC for each KiB, which locates and corrects one byte; the CRC32C verifies | Flips in frames, extents, the manifest, the catalog, state logs and snapshots | Built. It costs 0.4% of the logged bytes, and needs no peer, no new lineage and no command. |
| Check bytes in data files too | Flips in blocks | Rejected: data files are the wire format, with equal offsets on all replicas. Those equal offsets allow a bytewise majority instead, which was built. |
| Each group repeats the headers and mutations of the one before it | One destroyed write, without the operator | Not built. It adds an estimated 20% to the log when blocks are small, and saves a command but no record. |

## How the copies are joined

- **Streams.** A logged block now names its offset in the data file, so recovery leaves a gap and continues. The gap
  fails its checksums like any damaged block, and the existing repair fills it. No broker has to read past a gap: the lowest
  missing block is always in another replica's readable prefix.
- **Raft.** Joining streams alone still lost records, because the shard forgot the streams that were opened behind the
  damage, and deleted them. A stored record now names the term before it, like an append request. Pre-vote responses carry
  the salvaged records, and the candidate adopts them once every disk has answered.
- **State files** have no salt. After a destroyed header the next entry is searched byte by byte, and its header's check
  bytes depend on its file offset, so a copy of an entry inside a body does not pass.

Without a manifest, recovery used the salt 0, which a record value could imitate. It now reads no frame in that case.

## Tests

`ScatteredDamageTest` damages all three disks in eight ways. Existing tests that flipped one bit to destroy a write
now flip one in each of three consecutive bytes, since one is corrected.

The first version corrected entries only in memory. The audit then changed a second byte of the same entry after a restart, on two
brokers, and every key waited. A corrected entry is now written back. Entry files are still read only at start-up.
