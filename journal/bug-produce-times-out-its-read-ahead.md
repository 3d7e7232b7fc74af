# `produce` failed lines that only waited behind its own read-ahead

**Found by** an independent model tester.

**How it showed.** Behind an uplink of 2 Mbit/s, acknowledgements arrived all the time, but after 60 s every remaining line of a file of 21 MB failed with `TIMEOUT`.

**Cause.** `produce` passed 32 MiB to the client at once, and the send timeout includes the time in the client's queue.

**Fix.** `ReadAheadLimit` starts at 256 KiB, and then allows what was acknowledged in the last eighth to quarter of the timeout. After a timeout it
allows 32 MiB, so that a long outage fails a large input in about as many timeouts as before.

**Left as it is.** The Java client's timeout and buffer are documented settings, and its timeout is promised to within 125 ms. An application that fills
the buffer of 64 MiB on a link below 9 Mbit/s needs a smaller `sendBufferBytes`.

**Test.** `ReadAheadLimitTest`.

**Cost.** The limit takes eight round trips to reach 32 MiB. An outage that outlasts the timeout takes one more timeout to fail an input above 256 KiB.
