# An accepted loss gave up damaged blocks that the backup held

**Found by** an independent model tester.

**How it showed.** All three brokers had the same block damaged, and the acceptance gave it up although the backup held it. On a cluster of one broker, one damaged block was enough.
So was a damaged block that was followed by records from after the latest restore point.

**Cause.** The backup could only extend an intact copy, or start a new one. No target counted as a finished copy.

**Fix.** The backup is a source of `BlockRepair`, so a damaged copy is repaired in place and keeps its later blocks. A copy with intact blocks behind its damage is the only possible target, in a recovery, a truncation and a rebuild alike.
A stream that has had a loss still uses the part of its tail before the first filler.

**Test.** `DamagedOpenStreamTest#damagedBlocksAreRepairedFromTheBackup` covers three kinds of damage with an intact, an outdated and a destroyed shard. It fails without the fix.

**Cost.** None in format. If that copy's broker cannot read the archive, the keys wait until it can.

**What remains.** The backup is asked only after an acceptance, although the repair then loses nothing.
