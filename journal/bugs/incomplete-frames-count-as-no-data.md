# A link that incomplete frames saturated counted as impaired

**Found by** `SaturatedLinkTest.producersThatSaturateAnInboundLinkImpairNoBroker`, case `3,1,2,3`, which fails without the fix.

**Cause.** A [slow connection check is excused](saturated-link-counts-as-impaired.md) if its target receives 4 Mbit/s, but that rate counted only complete frames.
Ten connections filled a link of 2 MiB/s for 25 s and completed no frame, so the broker gossiped about 0.1 MB/s.

**Fix.** Sockets report the size of each read that completes no frame (`ConnectionHandler.onPartialRead`), and `DataRates` includes those bytes. `LinkMonitor` still counts complete frames.

**What remains.** The trigger in this test is an inaccuracy of the simulator. When a sender closes a connection with queued output, `Pipe` drops the frames but still transmits their bytes,
here about 2.8 MB per connection. By reading, many connections with large frames have the same effect on a real link; that was not run.
