# Slow uploads of large records evicted each other

**Found by** an independent model tester: `clients2/05`.

**How it showed.** 400 clients behind one address and a link of 160 Mbit/s each sent 1 MB, which takes that link 21 s. They uploaded 1.2 GB, and 275 sends timed out.

**Cause.** A permit of `FramePacer` ended after 1 s, so 32 MiB of further frames started each second, however many were still arriving. At the client's limit, `ClientAccounts` evicted the connection whose byte count
had been constant for longest. A preallocated frame has a constant size, so that was the most complete upload.

**Fix.** A permit also reserves its frame's memory for as long as the frame receives 4 KiB in 3 s, and that progress counts as a change for the order of eviction. The reservations take at most three quarters of the total limit,
and a client reserves no more than it leaves free. A permit that simply lasted while its frame advanced would have let one slow client block the large frames of all others.

**Tests.** `FramePacerTest`: `framesThatOutlastTheirTurnsDoNotEvictEachOther` and `slowFramesReserveAtMostWhatTheirClientLeavesFree`.

**Cost.** While 96 MiB of one client's frames, or 192 MiB of many clients' frames, arrive slowly, further requests of 64 KiB or more wait. A frame that stalls for 3 s can still be evicted.
