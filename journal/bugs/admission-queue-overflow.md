# Many clients with one large record each filled the heap

**Found by** an independent model tester: `stress/02`.

**How it showed.** 600 clients that each sent a record of 1 MB halted the leader, and then its successor.

**Cause.** Backpressure paused a connection only after its request was queued, so the bound was the count of connections times the size of a request.

**Fix.** The admission queue has a hard limit: 48 MiB for the topics that fill it, and 72 MiB for all. Above it, the broker drops the rest of a
request and rejects the attempt, and the client resends in order. The connection is also paused until its turn. Reserving bytes before reading a
frame was considered, but a forwarded channel shares its socket with others and may overdraw its credit by a request, so only a rejection covers both paths.

Lead L21 named a second way in, which reading confirmed. A connection that `ClientAccounts` evicted kept its incomplete frame until a later task, while the same
pass of the loop allocated a frame for every other connection. Eviction now frees the frame at once (`FrameDecoder.abandonInput`).

With those two changes no broker halted, but 2,000 such clients got only 495 of 4,000 records acknowledged, at about 3 per second. Their incomplete frames exceeded the 128 MiB of
`ClientAccounts`, so each was evicted before it was complete. `FramePacer` now lets 32 MiB of large frames be read at a time, and the others wait in their sockets. A permit ends after 1 s, so a stalled
sender cannot keep it. The same load then ran at about 40 records per second, near the 50 MiB/s of its disks. With 2 GB waiting, 774 sends still reached their timeout.

**Tests.** `FramePacerTest`, `PacedUploadTest`, `MemoryLimitTest#requestsOfManyConnectionsAreRejectedAboveTheQueueLimit` and `FrameDecoderTest#abandonedDecoderFreesItsFrameAndCompletesNoOther`.

**Cost.** A large frame takes a lock and a timer. Above the hard limit, records cross the network more than once. A client that is rejected for 3 s treats the keys as unavailable, so a full send buffer
then fails sends with `KEY_UNAVAILABLE` instead of blocking them.
