# A consumer of a released stream kept getting the records of a deleted topic

An independent model tester found this (`consumers/04`).

**How it showed.** A replay got all remaining records of its stream, for 61 s after `topic delete` had returned.

**Cause.** Nothing revoked a `SERVE` command. A deletion reaches only the brokers that have a local copy.

**Fix.** A broker reports each archived stream that it serves once a second, and the coordinator answers `STOP_SERVING` if its metadata lacks that archive. That also covers a stream that expires or is given up.
A lease was rejected, because consumers would then stop whenever the coordinator is unavailable.

**Test.** `ArchiveReadTest#consumerOfAReleasedStreamFailsSoonAfterTheDeletionOfItsTopic`.

**Cost.** One small status per served stream and second, which a coordinator of release 0.3.0 ignores. A broker that cannot reach the coordinator still serves the rest of its stream.
