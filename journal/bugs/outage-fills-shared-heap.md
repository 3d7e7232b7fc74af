# With a small heap, uploads to an unavailable topic made HTTP refuse all other producers

**Found by** an independent model tester. It is a regression of 2af858dc ([the shared heap](budgets-exceed-heap.md)), against B5 and A1.

**How it showed.** In `verify3/01`, brokers have `-Xmx256m`, and one token posts two bodies of 7.5 MB with short lines to a topic without a quorum. Another token's requests
of 100 lines to a healthy topic then all got `503 OVERLOADED`. Four uploads did the same with `-Xmx512m`.

**Cause.** A request that waits for its token's send buffer keeps its body and its parsed lines, which take five times as much. They filled the buffers' part of the heap, so the limit on bodies fell below
the bodies that were already pinned. The minimum share of a budget did not help, because the waiting requests had taken it. The limit on parsed lines had the same fault.
The limit on unacknowledged records could fall below one token's send buffer, whose records then held all permits.

**Fix.** Bodies and parsed lines each have a `SmallRequestReserve` of 4 MiB beyond the limit that the heap sets, of which one request can take 1 MiB. Bodies still stay within their budget's own capacity.
The limit on unacknowledged records stays at three quarters of its capacity or more. One token takes up to 53% of that capacity: its send buffer is a quarter, and the gateway counts the shortest records at 2.1 times the client's size.

**Rejected options.** Exempting every small request from the heap's limit would let hundreds of them take more than the heap's last tenth. A reserve does not work for unacknowledged records,
because small requests to the unavailable topic would fill it.

**Cost.** In a full heap, the reserves took up to 8 MiB more, and a request above 1 MiB was still refused.

**Test.** The reserves were later replaced by [one budget for produce requests](../http-capacity.md#produce-requests): `ProduceBudgetTest#stalledOwnerAndOtherBuffersLeaveRoomInASmallHeap`.

## Stalled owners kept their memory

That budget could not take memory back. Dozens of tokens that uploaded to unavailable keys, or one with a heap of 256 MiB, left no room for another token's large request until their records timed out (Q15).

**Fix.** When the budget refuses a request while clients hold records of unavailable keys, `OutageShedder` probes the refused topic. If a leader of it commits, those clients fail all but a 64th of their send buffer with `KEY_UNAVAILABLE`,
until their outage has ended. The repetition of the refused request then fits. Without the probe, an outage of all keys would fail records that now outlast it.

**Tests.** `OutageShedderTest`, `KeyAvailabilityTest#pressureShedsUnavailableRecordsUntilTheOutageHasEnded` and `#probeReportsOnlyAnAvailableTopic`, and `cases/limits/stalled-uploads-refuse-other-tokens`.
In that case, ten requests got 44 refusals and six were given up. With the fix, they got two, and all were stored.

**Cost.** The first request is still refused, and so are those in the 3 s before a key counts as unavailable. Waiting for room instead would keep the refused bodies of the stalled tokens in memory too.
`ProduceBudgetTest#bodyOfTwoMebibytesIsAdmittedBesideAStalledOwnerInASmallHeap` shows that first refusal, and is expected to fail.
