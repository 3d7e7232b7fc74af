# The check of a stop ignored the archive, and a removed setting kept the health degraded

Independent model testers found this (`upgrade/01`, `tiering/05`).

**How it showed.** `safe-to-stop` approved the last broker that could read the archive. After the setting was removed from its only broker, the health stayed `degraded`.

**Cause.** The scan for a stop skipped archived streams. `ArchiveDriver` remembered for its whole term that some broker had had the setting.

**Fix.** `StopFindings` reports the archived streams that only the stopped brokers can serve, from the store or from a copy. The health asks whether an archive is in use now.

**Tests.** `SharedStoreTest#stopOfTheLastBrokerThatReadsTheArchiveIsUnsafe` and `#healthIsOkOnceTheOnlyArchiveSettingIsRemoved`.

**Cost.** The check of a stop visits all closed streams in one task if no other broker can read the store.
