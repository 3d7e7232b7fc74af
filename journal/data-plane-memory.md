# Heap blocks and copies, instead of shared reference-counted buffers

**Problem.** The starting design passes one off-heap buffer from the socket to the disk, the
followers and 600 consumers. That needs reference counts across the data loop, the disk threads and
every delivery loop, and a missed release or an early one is a leak or a wrong answer.

**Estimate, made before any code.** A record is copied about six times on a leader if every hand-over
copies: socket to heap, into the block, into the log buffer, into the tail cache, and once per
follower. At 1.5 M records/s of 250 B on three brokers that is under 2 GB/s per broker, about a fifth
of a core. A socket write moves 2.1 GB/s per core at 16 KiB, so for fan-out one more copy per
connection adds about a quarter.

**Choice.** Frames and blocks are immutable heap arrays that live for milliseconds, and only the tail
cache is off-heap, so the collector never copies it. No reference count exists outside the Netty
adapter. A delivery loop encodes one frame per (intervals, position). At first it copied that frame
into each connection; the estimate above was too low for cache-cold buffers, and the adapter now shares
one direct buffer per frame ([flush-policy.md](flush-policy.md)).

**Also dropped.** A delivered slice carries no key hashes and no producer summaries. With one or two
records per block, which is the normal case at low latency, the block header and summary would add
about 85 B to each 220 B record, 600 times.
