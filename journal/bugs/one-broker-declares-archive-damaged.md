# One broker on a recent copy of the store declared an intact archive damaged

Seed 28100006 of the simulation found this at commit 88cb9830.

**How it showed.** A broker's mount changed to a copy of the store. Before its next round of markers, it missed the manifest of a later upload, and consumers got `ARCHIVE_DAMAGED`. The status offered to give the intact stream up.

**Cause.** An unreadable object needed a second broker's confirmation, but a missing or damaged one did not.

**Fix.** `ArchiveVerifier` has a second working broker confirm both. Without one, the first result still counts, and the next passed check clears it.

**Test.** `SharedStoreTest#objectThatOnlyOneBrokerMissesIsNotDamaged`.

**Cost.** Damage is reported one check later.
