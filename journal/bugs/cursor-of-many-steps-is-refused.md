# A cursor with more than 65,536 steps cannot be resumed (open)

**Found by** an independent model tester, by reading.

**How it shows.** A consumer that stops while it lags through more than 65,536 ranges can save a cursor with as many distinct positions. Resuming from it fails with `INVALID_ARGUMENT`, because a coordinator locates at most that many. Its slices (`Cursor.split`) work.

**Options.** Locating in portions is a small change, but a broker also closes a session that subscribes more than 65,536 intervals. The explicit error would become an endless series of reconnects on a small cluster.
A consumer would have to spread its intervals over several sessions per broker. That was not built.

**Test.** `ConsumerLimitTest#cursorOfManyStepsIsLocatedInPortions`, which is expected to fail.
