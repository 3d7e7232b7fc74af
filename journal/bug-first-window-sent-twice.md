# A new automatic producer sent its first window twice

**Found by** an independent model tester.

**How it showed.** Behind an uplink of 1 Mbit/s, `produce` uploaded 7 MB for a file of 4.7 MB, and all lines failed with `TIMEOUT`. With `--producer-id`, all were stored.

**Cause.** A new client does not know the topic's [send time](producer-id-expiry.md). Each leader therefore drops its first requests, and answers with the time.
By then the client had queued a full window of 4 MiB per leader, and the second transmissions waited behind it.

**Fix.** While the time is unknown, a new connection starts with the smallest window, of 16 KiB.

**Test.** `SlowLinkTest.newAutomaticProducerSendsItsBacklogOnce`.

**Cost.** The window of such a connection takes eight round trips to reach 4 MiB.
