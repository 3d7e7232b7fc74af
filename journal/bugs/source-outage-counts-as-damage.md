# An outage of a restore's source counted as damage

An independent model tester found this on real processes, with an S3 server that listed its objects and failed all reads.

**How it showed.** Consumers ended with `ARCHIVE_DAMAGED`, and the health proposed to give up intact streams.

**Cause.** An object is at fault only if its store passes a guard. For a source, that guard only listed the markers.

**Fix.** It reads one, as the guard of the cluster's own store does. The probe of the sources and the checks of a restore use the same read.

**Test.** `RestoreCheckTest#sourceThatRefusesAllReadsIsNotDamaged`.

**Cost.** One more small read per guard.

**Closed connections.** A connection that closed without a response, or within a body, still gave `INVALID_ARGUMENT`. Both now count as an outage, which two tests of `S3ResponseTest` show.
