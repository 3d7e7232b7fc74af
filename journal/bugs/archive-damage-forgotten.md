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
