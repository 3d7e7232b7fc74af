# After a loss, a resend waits for a replay of its keys' whole history (Q19, open)

**Found by** a model, in a [measurement](../declared-restore.md#keys-do-not-wait-for-the-replay): with 10 GB of history, a resend waited for 66 s.

**Cause.** The earlier rows of the producer table list the surviving records and some lost ones. Only the summaries of the surviving blocks tell them apart, so `ScopeRebuilder` reads all retained blocks of the keys.
New sequences and reads do not wait, and a successor continues where the last leader stopped.

**Options, all examined on paper.**

| Option | Result |
|---|---|
| Transfer only the summaries, with several requests in flight | The summaries lie inside the blocks, so the disks still read every byte. The wait is shorter by a factor, and still grows with the history. |
| Replay backward, and answer once the producer's watermark excludes all older blocks | A watermark covers a quarter of the retention, so this gains a factor of two to four. |
| Start from a table that a replica stored before the lost position | Its rows also hold the spans that clients have reported, which can name lost records. A resend would be dropped as a duplicate. |
| Store each closed stream's own sequences beside it | The wait would then follow the number of streams and producers. It needs a new file that repair, truncation and the archive all maintain, and was not built. |

**Test.** `ScopeReplayTest#waitOfAResendDoesNotGrowWithTheBytesOfHistory` is expected to fail.
