# A transient error made `createTables()` create a second store

**Found by** an independent model tester, by reading.

**How it showed.** The store's tables were in the second schema of the search path, and the first connection of `createTables()` failed. It then created empty tables in the first schema,
which hid the real ones from every worker. The group would have continued at the cluster's copy of its cursor, which can be a batch behind.

**Cause.** `canReadTables` took every `SQLException` for a missing table, and `CREATE TABLE IF NOT EXISTS` checks only the first schema.

**Fix.** A failed connection is thrown. On PostgreSQL, so is every error of the query other than `42P01`.

**Tests.** `JdbcCheckpointStoreIT#failedConnectionCreatesNoSecondStoreInAnEarlierSchema` and `#lockTimeoutIsNotTakenForAMissingTable`.

**Cost.** `createTables()` now fails if its first connection does, or if a table is locked exclusively for a `stallTimeout`.
