# The backup's index grew with the age of each open stream

An independent model tester found this by measurement (`limits/LEADS.md`).

**How it showed.** A coordinator gained 180 KB per stream and hour, in no budget. By estimate, streams that stay open for days would have exceeded the size of an extent.

**Cause.** `TailIndex` kept one part per stream and round, however few records it had.

**Fix.** Once a tail ends in 64 parts of at most 64 KiB, its leader uploads them again as one. A part joins only if it is no larger than those after it together. A round merges at most about 8 MiB per broker, and a repeated round merges nothing, so a damaged local block cannot stop the backup.

**Test.** `BackupTest#indexOfAnOpenStreamDoesNotGrowWithItsAge`.

**Cost.** The blocks of a slow stream are uploaded a few times. The format is unchanged.

**The budget.** Streams of more than 64 KiB per round still added 152 bytes per round. Beyond 50,000 parts in a shard, which is about 8 MB, parts of up to half an extent are now merged too. That about doubles the backup's uploads of those streams meanwhile.
`TailIndexTest` shows it. The index then grows only with the unarchived bytes, by at most 0.03% of them with the default heap.
