# An invented generation in an HTTP join defeated the fencing of a restore

Found by an independent model tester. It came with [http-clients-lack-identity.md](http-clients-lack-identity.md), and was never released.

**How it showed.** After a join with a huge `generation`, a restore no longer gave workers generations above their earlier ones.

**Cause.** The shard's counter passes each generation that a worker reports, up to a limit that prevents an overflow. Above that limit, a restore cannot raise it.

**Fix.** A join takes only the `generationToken` of an earlier response, which has a checksum. A bound on the number cannot work: a value just below the bound makes all later true reports exceed it.

**Tests.** `test_join_with_an_invented_generation_is_refused` and `CheckedNumbersTest`.

**Cost.** About 45 bytes per poll.

**Open.** The checksum stops mistakes, and is no secret. A program that forges it, writes invented rows into its checkpoint store, or speaks the native protocol can still report any generation. `ForgedGenerationTest` is expected to fail.
