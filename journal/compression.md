# Compression

## Problem

50,000 parcel events per second to 600 services are 30 million deliveries of 246 B, or 59 Gbit/s. On
a real network the NIC is the limit long before the CPU. Compression runs once per record, but
decompression runs 600 times.

All figures are from a shared 32-core virtual machine, with the bench's `parcel-json` values and Zipf
keys. A value starts with 64 hexadecimal digits of checker fields, which compress badly.

## Blocks or frames

One thread compressed 8,192 records in units of each size. The ratios:

| Records per unit | Bytes | LZ4 | zstd level 1 | Deflate level 1 |
|---|---|---|---|---|
| 1 | 273 | 1.21 | 1.28 | 1.40 |
| 2 | 516 | 1.57 | 1.83 | 1.94 |
| 4 | 1,001 | 1.98 | 2.55 | 2.61 |
| 8 | 1,970 | 2.36 | 3.31 | 3.21 |
| 16 | 3,911 | 2.68 | 4.08 | 3.71 |
| 64 | 15,553 | 3.08 | 5.07 | 4.27 |
| 256 | 62,118 | 3.28 | 5.57 | 4.41 |
| 64 with random values | 14,111 | 1.10 | 1.12 | 1.12 |

At 17,000 records/s per leader, a block that covers 0.25 to 1 ms holds 4 to 17 records, and a
DELIVERY frame that covers 4 ms holds 67. (These sizes are computed, not observed.) So frames give
3.1 where blocks give 2.0 to 2.7. Also, a subscriber to a slice of the keys gets a byte range of each
block, which the broker could not cut from a compressed one. Block compression was therefore not
built. It would save disk and replication bytes, which frame compression does not.

## Codec

Thread CPU time per record in units of 64, the lowest and highest of six timings in one JVM, at a
load average of 97:

| Codec | Compress, ns | Decompress, ns | Jar |
|---|---|---|---|
| LZ4, native | 283 to 425 | 72 to 142 | 0.8 MB |
| LZ4, Java fallback | 564 to 1,285 | 235 to 393 | the same |
| zstd level 1 | 639 to 945 | 262 to 376 | 6.6 MB, native only |
| Deflate level 1 | 1,893 to 2,442 | 736 to 896 | in the JDK |

End to end: `fanout.json` with 200 services, 10,000 records/s, 3,000 ranges, no events, 3 unpinned
brokers sized for 2 cores, no fsync delay, loopback, 11 s measured, variants alternating. No run had
a violation. The client process includes the load generator and the checker. Bytes are those sent
from the brokers' listening ports.

| Values | Codec | Bytes per delivery | Broker CPU, µs per delivery | Client CPU, µs per delivery | Load average |
|---|---|---|---|---|---|
| JSON | none | 246, 246, 247 | 1.31, 1.73, 1.70 | 0.91, 1.32, 1.33 | 102, 51, 50 |
| JSON | LZ4 | 95, 102, 99 | 1.50, 1.97, 1.71 | 1.20, 1.64, 1.40 | 82, 50, 48 |
| JSON | zstd | 66, 67, 70 | 1.61, 1.73, 1.90 | 1.69, 1.61, 1.91 | 73, 63, 42 |
| Random | none | 224, 224, 224 | 1.50, 1.57, 1.78 | 0.92, 0.97, 1.24 | 81, 65, 36 |
| Random | LZ4 | 223, 224, 224 | 1.37, 1.46, 1.82 | 0.74, 0.88, 1.22 | 85, 71, 31 |

- LZ4 cut the bytes 2.5 times for about 0.2 µs more client CPU per delivery, and zstd 3.6 times for
  about 0.55 µs.
- Fewer bytes did not lower the broker's CPU. At this rate it follows the number of socket writes,
  which doubled between runs as the machine's load changed. The means rose by 9% and 10%, which is
  less than the spread between runs.
- Random values cost the broker one failed attempt per frame, 0.2 to 0.4 µs per record and not per
  delivery. The frame goes out plain, so consumers pay nothing. The runs show no difference.

## The first choice: LZ4 on request

LZ4 on the shared frame, behind `ConsumerOptions.compression` and `consume --compression`. It is off
by default, because it only costs CPU wherever the network is not the limit.

zstd sends a third fewer bytes than LZ4, but its decompression takes about three times the CPU in
every consumer, and it would put 6.6 MB of native code without a fallback into every client. The
commit "Add zstd level 1 as a delivery codec for comparison" holds it, and "Remove the zstd delivery
codec" removes it. "Compress deliveries with LZ4 for consumers that ask" is the design that stays:

- The consumer asks in HELLO, and the broker may still send any frame plain. Builds from before and
  after the change read the same records from each other's brokers.
- A frame is compressed at most once per delivery loop, when its first such subscriber is served.
  Frames under 512 B, or that shrink by less than 20%, stay plain.
- Credit counts uncompressed bytes, so `prefetchBytes` still bounds the consumer's memory.
- A declared size above 255 times the block, or above the frame limit, is refused before allocation.

## zstd by default

On 90 brokers the network became the limit: no modelled topology carried 3 M records/s without a third of the bytes. A filtered worker gets about four records per stream and flush, where LZ4 gives 1.9.
From wire version 6, the small deliveries of one session and task are therefore compressed together with zstd, as a `DELIVERY_BATCH`. Clients of 0.4.0 still get LZ4 if they ask.

The table has the workload of the [header index](header-filters.md#an-index-by-header-value): 197 sessions with distinct filters on three streams, so that no frame is shared. Each cell is the range of three runs.

| Records per stream and flush | Records per batch | Bytes per delivery: plain; zstd | Broker CPU in ns per delivery: plain; zstd |
|---|---|---|---|
| 33 | 1.7 | 271; 153 | 1,223 to 1,330; 3,885 to 4,219 |
| 330 | 16 | 255; 60 | 352 to 435; 1,642 to 1,845 |
| 1,320 | 66 | 251; 47 | 279 to 299; 1,046 to 1,158 |

At the fleet's peak, a broker thus spends 0.43 cores on compression with a flush every 10 ms, and 0.26 with one every 40 ms. The first row was measured with a minimum of 512 B per batch. It saves no packet, so the minimum is now 1 KiB.

| Question | Choice | Why not the alternative |
|---|---|---|
| Should one frame carry all streams of a session? | Only when it is compressed | Plain frames of one flush already leave in one write. Joining them would add a copy, and save 5 bytes each. |
| What about large deliveries? | From 16 KiB, each is a batch of its own, which its chunk keeps for all readers. | The ratio barely grows beyond that size, and readers of different sets of streams could no longer share the result. |
| How are small batches shared? | By the identity of their frames, within one task of one delivery loop | Comparing the bytes would cost a copy per session. |
| How does a broker learn the topic's setting? | Each delivery loop asks the coordinator every 5 s, while the topic delivers at least 4 KiB in that time. Until the first answer, nothing is compressed. | An assignment reaches neither followers nor closed or archived streams. A client's word would not bind a careless client. |
| What if the coordinator is down? | The last answer stays. | Tripling the bytes during a rack's failure would add an overload to it. |
| What about incompressible topics? | Each failed byte must be followed by 256 that are not tried, unless earlier successes cover it. | A fixed pause costs a mixed topic its gain. |
| What bounds the expansion at the client? | 1 MiB, 1,024 times the frame, and the session's credit | Without the last, one read of small frames could fill the prefetch queue with gigabytes. |
| What if the native library does not load? | That process logs a warning, and does without compression. | A default must not stop a consumer whose temporary directory forbids execution. |

On the 90 brokers, zstd was then 41% of the delivery loops at the peak, and two fifths of that was entropy coding. One thread compressed parcel events with each setting, as the best of eight passes on a busy machine:

| Records per frame | Level 1: bytes; ns per record | Level -1 | Level -7 | LZ4 |
|---|---|---|---|---|
| 5 | 95; 2,243 | 109; 1,125 | 152; 717 | 128; 447 |
| 16 | 66; 932 | 83; 610 to 860 | 114; 698 | 105; 437 |
| 330 | 45; 693 | 64; 627 | 91; 436 | 81; 344 |

A byte costs those machines about 5 ns each time that it crosses their network. Level -1 therefore wins clearly for small frames, breaks even near 16 records, and loses for large ones. It is used up to 4 KiB.
A smaller hash table and a longer minimum match changed nothing beyond the noise.

Quotas counted compressed bytes, so the new default would have loosened them. They now count the full size.

A consumer that replays alone has every frame compressed for itself, on a loop that live consumers share. Its effect on their latency was not measured.
