# A new coordinator forgot a damaged archive, and resends were dropped

An independent model tester found this (`records/02`). After a rolling restart, the health no longer listed a topic whose objects were missing. The proposed `declare-lost --accept-data-loss` exited with 0 without covering that topic, and its resends got `DUPLICATE`.

## Cause

`ArchiveVerifier` kept the damage in memory, and a released stream is checked only after a failed read. An acceptance covers the damage that the health lists at that moment.

## Fix

The verifier commits `ArchiveChange.SetDamage` before it reports damage, and again when a check finds the objects intact. Each new coordinator starts from that record. It therefore also applies an acceptance that its predecessor had only received.

## Test

`ArchiveLossTest#acceptanceCoversDamageThatAnEarlierCoordinatorFound`.

## Cost

One Raft entry per damaged archive, and a new change and snapshot field at feature version 0.4.

## What remains

Before feature version 0.4, a new coordinator still forgets the damage, unless the stream's manifest is missing too.

A read stops at the first damaged stream. If a later stream has lost Parquet objects but not its manifest, an acceptance of the first exits with 0, and the resends of the later one get `DUPLICATE`.
A run of `records/02` showed such a second stream. Closing that gap needs a check of all released streams before the command succeeds, or a cheap check that their objects exist.
