# A start that found a damaged stream with a longer file failed

The simulator found this, with seed 51224 on the commit "Tighten four checks that could hide a defect".

**How it showed.** After a flipped bit, a broker's start failed with "a new checkpoint cannot be read back". By the code, the next start succeeds, so it costs one restart and no data.

**Cause.** A start that finds damage writes a checkpoint, and requires its second read to change nothing. That read is the first to see the stream as damaged, so it
[rescans the stream's longer file](returned-data-file-ignored.md), and can regain blocks.

**Fix.** Regained blocks lead to another checkpoint. Each such pass extends a stream within its file, so the passes end. New damage still fails the start.

**Test.** `DamageTest#startThatFindsDamageAlsoAdoptsTheBlocksAfterTheStreamsEnd`.

**Cost.** None.
