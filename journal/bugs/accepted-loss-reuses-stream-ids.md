# An accepted loss gave one stream ID to two streams, and halted intact brokers

Loss seed 31300027 found this.

**How it showed.** Right after the acceptance, the only broker with an intact disk exited with `MEMBERSHIP_REFUSED`, and advised starting it with an empty data directory.

**Cause.** A coordinator that was cut off had proposed recoveries, which its log held uncommitted. Its successor committed other ones, and both took the next stream IDs. The majority
then lost its entries, so the first log won. Its stream now had the ID of a copy of another topic. The epochs of a restore prevent such a reuse only for later streams.

| Option | Outcome |
|---|---|
| Delete a conflicting copy below the loss floor | Rejected. It may be the last copy of acknowledged records. |
| Let the rebuild replace the stream that never ran | Rejected. It needs a new change whose intermediate state a snapshot can see, and it misses a conflict within one topic. |
| Skip 16,384 stream IDs at each election | Chosen. The successor's streams are then ordinary forgotten streams, which the rebuild adopts. |

Commands carry the election count only after the finalization, so the halt remains possible before it.

**Test.** `DeposedCoordinatorLossTest`.
