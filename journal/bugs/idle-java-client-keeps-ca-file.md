# An idle Java client did not reload its CA file

**Found by** an independent model tester, in the change that made running clients reload it.

**How it showed.** A client without a connection sent its token and a record to a broker that its CA file had revoked 15 s earlier.

A connected client did the same while the application's tasks filled the common fork-join pool.

**Cause.** `CaFileWatcher` polled only on the timers of open channels, and read the file in that pool.

**Fix.** It polls on the timers of the client's event loops, which end with the client, and each read has a thread of its own.

**Test.** `RevocationTest.clientWithoutAConnectionReloadsItsCaFile`, and `cases/tokens/busy-common-pool-stops-ca-reload`.

**Cost.** An idle client with a CA file reads it every 2 s.

**Two further bugs.** Another independent model tester found that a process at its thread limit ended the polls for good, because the failed start of a thread cancelled their timer. The poll now runs on the event loop if no thread starts.
A failed reload was also never repeated, because the bytes counted as loaded before they were read again and parsed. The watcher now parses the bytes that it has compared, and records them only after a success.
The tests are `RevocationTest.reloadContinuesAtTheThreadLimit`, `failedReloadIsRepeated` and `reloadNeedsNoThreadOfTheCommonPool`, and `cases/tokens/thread-limit-ends-ca-reload`.
