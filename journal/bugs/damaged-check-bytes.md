# One damaged byte per KiB was not corrected

An independent model tester found it (`storage/05`).

**How it showed.** One bit flipped in each KiB of the write-ahead log, on three disks. No record could be read, and the brokers
demanded an accepted loss.

**Cause.** The decoder corrected one byte in a chunk and its check bytes together, but the check bytes are stored in another KiB. Every
damaged check byte thus destroyed its frame, because its chunk was damaged too. Entries above 1 KiB had the same mistake. Extents did
not: their check bytes are in a frame, which is corrected first.

**Fix.** The decoder now also tries each of the 1,020 errors of one check byte. One such chunk in 16 has more than one solution, so the
CRC32C of the frame or entry decides among at most 64 combinations, fewest flipped bits first. Interleaving the check bytes would have
changed the format, and left old data as weak as before.

**Test.** `DenseErrorTest`.

**Cost.** A table of syndromes takes 4 MiB of heap, from the first damaged or torn chunk on. Running the CRC backward for each of the 1,020
errors needed no table, but every torn frame paid for it: `CrashConsistencyTest` took 115 s instead of about 10 s.

**What remains.** At the full density, one chunk per 256 KiB has two errors. One in 16,000 of those looks like a single error, and an
entry of tens of MiB may need more than 64 combinations. The CRC32C then reports damage, as before.
