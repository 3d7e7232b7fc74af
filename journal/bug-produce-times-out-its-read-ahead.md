# `produce` failed lines that only waited behind its own read-ahead

**Found by** an independent model tester.

**How it showed.** Behind an uplink of 2 Mbit/s, acknowledgements arrived all the time, but after 60 s every remaining line of a file of 21 MB failed with `TIMEOUT`.

**Cause.** `produce` passed 32 MiB to the client at once, and the send timeout includes the time in the client's queue.

**Fix.** `ReadAheadLimit` starts at 256 KiB, and then allows what was acknowledged in the last eighth to quarter of the timeout. It adds what has timed out
since the last acknowledgement, so the limit doubles with each timeout of an outage, and a large input fails in few timeouts.

**Two gaps of the first fix.** A second independent model tester found that one failure opened the limit again, on the same link with 12,000 lines of 1 KB. Two oversized lines counted as acknowledged
bytes, and about 7,900 valid lines failed; now only acknowledgements count. And the first timeout allowed 32 MiB at once, so an outage just above the timeout failed 10,016 lines, most of them
after its end. Failing the waiting input during the outage was rejected, because that fails the same lines earlier.

**What remains.** After an outage of several timeouts on a slow link, about as many lines as failed in it can still time out behind each other.

**Left as it is.** The Java client's timeout and buffer are documented settings, and its timeout is promised to within 125 ms. An application that fills
the buffer of 64 MiB on a link below 9 Mbit/s needs a smaller `sendBufferBytes`.

**Test.** `ReadAheadLimitTest`.

**Cost.** The limit takes eight round trips to reach 32 MiB. An outage that outlasts the timeout takes up to eight timeouts to fail the first 32 MiB of an input, and one for each further 32 MiB.
