# Three tests that failed now and then

The list of known bugs names them as K40. None of the causes is a fault of the product.

**`SingleBrokerIT#retentionSizeDeletesOldRecordsAndExpiresTheirCursors`** waited for exactly the last 1,000 records, which it produced under a limit of 10 KB. If the
stream rolls among them, the later part fills the limit, and the earlier part is deleted together with the first stream. On a real broker, a pause after 200 records made the count go
from 2,000 straight to 800; without the pause it went to 1,000. The test now produces them under a high limit, and lowers it again. No log of the one timeout survives, so it
may instead have been one of the two races that `f4be8f38` and `0c1cc4ea` removed.

**`DiskFailureTest#scrubRepairsBitFlipsThatNoReadFinds`** drew its bit from the whole file, including any padding, which nothing reads. It now draws from the blocks. For a file without
padding, that is the same bit.

**`DiskFailureTest#slowOrHungDiskLosesItsLeadershipsAndKeepsTheTailLatency`** did not fail on seeds 1 to 400, and is unchanged. Its one failure has
[an explanation](../failure-cases.md#still-open): until the slow replica is replaced, commits wait for both other disks, and the simulated disks make one fsync in 100 slow.
