# A cursor with more than 65,536 steps could not be resumed

**Found by** an independent model tester, by reading.

**How it showed.** A consumer that stops while it lags through more than 65,536 ranges can save a cursor with as many distinct positions. Resuming from it failed with `INVALID_ARGUMENT`.

**Cause.** The consumer located all its steps in one request, and subscribed them in one session per broker. A coordinator and a session each take at most 65,536.

**Fix.** `Locator` sends such a cursor in portions, which take turns. While a cursor has more than 32,768 steps, `SourceTable` gives each session at most 16,384 of them, and opens further sessions on the same socket. Smaller cursors behave as before.

**Tests.** `ConsumerLimitTest#cursorOfManyStepsIsLocatedInPortions`, which was expected to fail, and `LargeCursorTest`, which reads from 70,000 steps on a simulated broker, across a reconnect.

**Cost and limit.** Such a consumer divides its prefetch among more sessions. It needs no change of the brokers. A cursor still has at most 16,384 separate key intervals, and over HTTP it must fit into 4 MiB.
