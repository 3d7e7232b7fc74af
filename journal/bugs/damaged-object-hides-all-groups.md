# One damaged archive object failed the list and the metrics of all groups

An independent model tester found this (`consumers/05`).

**How it showed.** `group list`, `/v1/groups/metrics` and `group delete` failed with `ARCHIVE_DAMAGED`, so every lag alert went silent.

**Cause.** The probe of one group's lag passed on the error of its read, and a list fails with any of its groups.

**Fix.** A probe that cannot read for damage or for lack of resources reports an upper bound, as one that times out does.

**Test.** `ArchiveLossTest#groupWhoseCursorIsInADamagedObjectIsListedWithAnUpperBound`.

**Cost.** None. An unavailable shard still fails the whole list, which now raises [an alert](missing-group-metrics-raise-no-alert.md).
