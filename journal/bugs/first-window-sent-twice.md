# A new automatic producer sent its first window twice

**Found by** an independent model tester.

**How it showed.** Behind an uplink of 1 Mbit/s, `produce` uploaded 7 MB for a file of 4.7 MB, and all lines failed with `TIMEOUT`. With `--producer-id`, all were stored.

**Cause.** A new client does not know the topic's [send time](../producer-id-expiry.md). Each leader therefore drops its first requests, and answers with the time.
By then the client had queued a full window of 4 MiB per leader, and the second transmissions waited behind it.

**Fix.** While the time is unknown, a new connection has at most 16 KiB in flight. The answer needs no disk, so its delay measures the link,
and the window then starts at what the link carries in 15 s.

**A bug of the first fix.** It restarted the congestion window instead, which grows only while acknowledgements take at most 750 ms. Another independent
model tester showed that a new producer on disks with fsyncs of 780 ms then stayed at 16 KiB, and timed out.
Starting with the full window after the answer failed too: the broker dropped the requests that had waited 30 s on the link.

**Tests.** `SlowLinkTest.newAutomaticProducerSendsItsBacklogOnce` and `SlowCommitTest.newAutomaticProducerUsesItsFullWindowOnSlowDisks`.

**Cost.** None.
