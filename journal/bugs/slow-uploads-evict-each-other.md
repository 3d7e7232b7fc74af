# Slow uploads of large records evicted each other

**Found by** an independent model tester: `clients2/05`.

**How it showed.** 400 clients behind one address and a link of 160 Mbit/s each sent 1 MB, which takes that link 21 s. They uploaded 1.2 GB, and 275 sends timed out.

**Cause.** A permit of `FramePacer` ended after 1 s, so 32 MiB of further frames started each second, however many were still arriving. At the client's limit, `ClientAccounts` evicted the connection whose byte count
had been constant for longest. A preallocated frame has a constant size, so that was the most complete upload.

**Fix.** A permit also reserves its frame's memory for as long as the frame receives 4 KiB in 3 s, and that progress counts as a change for the order of eviction. The reservations take at most three quarters of the total limit,
and a client reserves no more than it leaves free. A permit that simply lasted while its frame advanced would have let one slow client block the large frames of all others.

**Tests.** `PacedUploadTest#framesThatOutlastTheirTurnsDoNotEvictEachOther` and `FramePacerTest#slowFramesReserveAtMostWhatTheirClientLeavesFree`.

**Cost.** While 96 MiB of one client's frames, or 192 MiB of many clients' frames, arrive slowly, further requests of 64 KiB or more wait, except as described below. A frame that stalls for 3 s can still be evicted.

## Regression: slow uploads blocked a fast producer of the same client

**Found by** an independent model tester: `check4/01`.

**How it showed.** 220 clients behind a link of 50 Mbit/s sent records of 1 MB. A producer on a fast link with the same address waited 51 s to send 100 KB.

**Cause.** Slow frames held all of the client's reservations, and its other frames waited behind them in one FIFO queue.

**Fix.** A frame has priority if it has at most 256 KiB, or if its connection's previous paced frame completed within its turn. Priority frames wait in a queue of their own, and use a separate pool of 16 MiB when the shared pool is exhausted.
The queues are served round-robin, so neither starves the other. The limits of `ClientAccounts`, which bound the memory, are unchanged. Serving the smallest frame first was rejected: it starves large frames, and does not help a fast producer of large batches.

**Tests.** `PacedUploadTest#slowFramesDoNotBlockAFastConnectionOfTheSameClient` and `FramePacerTest#priorityFramesBypassSlowFramesUpToThePoolLimitWithoutStarvingThem`.

## The first large frame of a connection

A frame above 256 KiB still waited behind the slow ones if it was its connection's first paced frame, or followed a slow one (Q29). While only slow frames block it, the connection now reads on for 250 ms.
If 64 KiB arrive in that time, the frame gets priority. Any frame may hold that much without a permit. Giving every first frame priority was rejected, because hundreds of new slow connections would fill the priority pool.

**Test.** `PacedUploadTest#firstLargeFrameOfAFastConnectionBypassesSlowFramesOfItsClient`. It replaces a test of the pacer alone, which cannot tell a fast frame from a slow one.

**What remains (from reading).** Hundreds of slow frames of at most 256 KiB can exhaust both pools.
