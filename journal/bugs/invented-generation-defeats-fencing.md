# An invented generation in an HTTP join defeated the fencing of a restore

Found by an independent model tester. It came with [http-clients-lack-identity.md](http-clients-lack-identity.md), and was never released.

**How it showed.** After a join with a huge `generation`, a restore no longer gave workers generations above their earlier ones.

**Cause.** The shard's counter passes each generation that a worker reports, up to a limit that prevents an overflow. Above that limit, a restore cannot raise it.

**Fix.** A join takes only the `generationToken` of an earlier response, which has a checksum. A bound on the number cannot work: a value just below the bound makes all later true reports exceed it.

**Tests.** `test_join_with_an_invented_generation_is_refused` and `CheckedNumbersTest`.

**Cost.** About 45 bytes per poll.

**Forged reports.** The checksum stops mistakes, and is no secret. A program that forged it, wrote invented rows into its checkpoint store, or spoke the native protocol could still report any generation.
The coordinator now ignores a report above a bound that rises with its wall clock, faster than a shard issues generations (`ReportedGenerations`). Whatever follows an accepted report thus lies below the bound of a later restore.
No format changes. After a forged report, the fencing depends on a clock that does not go back, and each accepted loss uses up five hours of the bound's rise.
`GroupShardTest#restoredShardPassesAGenerationThatFollowedForgedOnes` searches for the highest accepted report, and fails without the fix.
