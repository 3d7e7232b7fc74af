# With a small chunk cache, a replay read its row group again for each chunk

Seeds 41100389 and 42510067 of the simulation found this at commit 88cb9830.

**How it showed.** The read after a restore advanced steadily, by a few records per round trip to the store, and exceeded its 60 s.

**Cause.** A read returns whole row groups, and relies on the chunk cache to keep the rest. In these runs the cache held no chunk at all.

**Fix.** `RecentResults` keeps the latest decoded results on the heap, up to one row group per read loop.

**Test.** `ArchiveReadTest#smallChunkCacheDoesNotCostAReadOfTheStorePerChunk`. Both seeds pass with only this change on that commit.

**Failed attempt.** The seeds were first blamed on small row groups. Fetching eight of them at once changed nothing.

**Cost.** That heap is in use while a broker serves released streams. It counts among the five row groups per read loop of the archive's budget, which was not measured again.
