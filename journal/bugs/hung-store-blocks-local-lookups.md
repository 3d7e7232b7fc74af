# A hung store blocks the lookups of local records

**Found by** an independent model tester, on real processes at ba537330.

**How it showed.** The S3 server stopped answering, and HTTP clients looked up 25 archived keys per second for 16 s. The lookup of a key in the open stream then failed with `TIMEOUT` after 30 s, in both of two runs.
The manual promises that no read of a local copy waits for the store.

**Cause.** The broker has separate queues for local and archived runs, but `LookupLink` has one window of 256 requests for both. The searches of the archive fill it, and stay in it after their callers have given up.

**Fix.** See [the four fixes](lookup-availability.md).

**Test.** `cases/reads/hung-store-blocks-local-lookups`. If the store answers, the same lookup takes 0.1 s.
Its first version wrote the local record before the store hung, so an automatic handoff could archive that record too. It failed in 3 of 13 runs after the fix, and the one failure that was examined had that cause.
The case now writes the record afterwards. It failed in both of two runs before the fix, and passed in all four after it.
