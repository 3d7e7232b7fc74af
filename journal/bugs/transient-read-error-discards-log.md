# A read error during one start discarded intact records

An independent model tester found it. The [fix for unreadable sectors](unreadable-sector.md) had introduced it, and no
release has it.

**How it showed.** One sector of a single broker's write-ahead log returned `EIO` during one start, and no byte changed. After the next
start, the broker demanded `declare-lost --accept-data-loss`, and then served 19 of 20 acknowledged records.

**Cause.** Recovery took the sector for zeros, and made that result durable. It did the same for extents and for the scan that salvages a
data file. An append to a data file also replaced the earlier bytes of an unreadable sector with zeros. Nothing in the error tells a
transient fault from a permanent one.

**Fix.** These four paths fail again, which stops the broker and keeps the bytes. Reads, the scrub and the block repair of a running
broker still take such a sector for zeros, which is what `storage/01` and `storage/03` need. Index entries are hints that the scrub
rebuilds, so their writes are unchanged.

**Tests.** `TransientReadErrorTest` has one test per path. It replaces `UnreadableSectorTest#unreadableSectorOfTheLogIsRecoveredAsDamage`,
which required the wrong behavior.

**Cost.** As in 0.1.0, a permanently unreadable sector on one of these paths stopped the broker at every start, until [a later fix](unreadable-sector-stops-start.md).

The block repair had [the same mistake](repair-overwrites-neighbor.md).
