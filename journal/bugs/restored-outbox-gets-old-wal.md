# Replacing the scanner's outbox with a backup corrupted it

**Found by** an independent model tester, on real processes.

**How it showed.** After SIGTERM and a copy of a backup over `outbox.db`, the gateway exited with `SQLITE_CORRUPT`, and 1,000 of 2,500 scans never reached the topic.

**Cause.** The gateway closed its outbox only at the end of its input, so SQLite's write-ahead log stayed, and was applied to the replacement. The README named only one file.

**Fix.** A shutdown hook closes the outbox, which leaves one complete file. Nothing can do that after `kill -9`, so the README now names all three files and a safe backup command. A rollback journal was rejected: a kill during a commit leaves a journal that SQLite applies in the same way.

**Test.** `ScannerGatewayIT.copyOfTheOutboxOfATerminatedGatewayHasEveryScan` failed without the fix.

**Cost.** None.
