# `produce` failed lines that only waited behind its own read-ahead

**Found by** an independent model tester.

**How it showed.** Behind an uplink of 2 Mbit/s, acknowledgements arrived all the time, but after 60 s every remaining line of a file of 21 MB failed with `TIMEOUT`.

**Cause.** `produce` passed 32 MiB to the client at once, and the send timeout includes the time in the client's queue.

**Fix.** `ReadAheadLimit` starts at 256 KiB, and then allows what was acknowledged in the last eighth to quarter of the timeout. It adds what has timed out
since the last acknowledgement, so the limit doubles with each timeout of an outage, and a large input fails in few timeouts.

**Two gaps of the first fix.** A second independent model tester found that one failure opened the limit again, on the same link with 12,000 lines of 1 KB. Two oversized lines counted as acknowledged
bytes, and about 7,900 valid lines failed; now only acknowledgements count. And the first timeout allowed 32 MiB at once, so an outage just above the timeout failed 10,016 lines, most of them
after its end. Failing the waiting input during the outage was rejected, because that fails the same lines earlier.

**Two more gaps, and the fix of the cause.** A third independent model tester failed 469 lines with long lines after short ones, because the limit counts a line's memory and not its bytes
on the link. It failed 5,527 with a slow path to one of six leaders, because the other five raised the one limit. No estimate of a rate is right for every input, so the time in
the queue no longer counts: for `produce`, the client restarts the timeout of a record that awaits its first transmission, whenever its connection gets an acknowledgement
(`SendTimeoutControl`). A transmitted record keeps its timeout, so it still fails if only its key is unavailable. `ReadAheadLimit` stays, because it bounds how many lines a long outage fails.

**Left as it is.** The Java client's timeout and buffer are documented settings, and its timeout is promised to within 125 ms. An application that fills
the buffer of 64 MiB on a link below 9 Mbit/s needs a smaller `sendBufferBytes`.

**Tests.** `QueueTimeTest` and `ReadAheadLimitTest`.

**Cost.** The limit takes eight round trips to reach 32 MiB. An outage that outlasts the timeout takes up to eight timeouts to fail the first 32 MiB of an input, and one for each further 32 MiB.
