# A rebuild guessed which archives belonged to its history

An independent model tester found these, three of them from simulator seeds.

| Case | After the accepted loss of a shard |
|---|---|
| `seeds/04` | Topics vanished at health `ok`, if the cluster had ever been restored and no surviving disk named the generation. The shard continued as the original's generation 0. |
| `seeds/03` | Streams that had closed within 10 s of an imported restore point were dropped, and so were restored tails. |
| Seed 38600772 | An upload whose records an earlier loss had given up was adopted, so resent records were read twice. |
| `backup/02` | The rebuild waited forever for a source's archive that was removed after its records had expired. |

## Cause

`ArchiveInventory` took the generations from surviving disks, and chose among their objects by a position minus a margin. It listed every generation that the shard had ever had.

## Fix

The latest restore point of the cluster's own chain already records all of that. A rebuild reads it first (`RecordedHistory`), selected by the restore ID that every broker caches.

- The point names the generations, and raises the loss floor above the stream IDs of a restore.
- An archive of an earlier generation counts only if the point lists exactly that archive. The point supplies its runs and its topic, which also makes restored tails usable.
- A stream below the point's loss floor that the point lacks was given up. The point's lost runs override those of an older manifest, and of several manifests, that with the latest loss counts.
- Before the first own point after `cluster restore --from`, the imported point serves instead.
- A source is listed only if the metadata or the point needs one of its streams. If a backup needs only expired ones, a failed listing ends no restore. The health names the store's error.

Surviving logs and copies still come first: a point counts only if its generations continue theirs, and later streams of the present generation are adopted as before.

## Departure from the design

The design proposed an object per generation, and a tombstone per abandoned upload. A generation cannot write that object before its first use, because a shard learns the registry's restore ID only after its own restore.
Under the old ID, a drill's object would mislead the original. A point has neither problem, needs no further writes, and exists in the archives of 0.3.0.

## Test

`RebuildFromArchiveTest`. Each test fails without the fix. The seed's schedule has changed, so two scripted tests stand in for it.

## Cost and limits

A rebuild first reads the shard's series and one point, and waits while they are unreadable.
The record lags by one point, which is about 3 s unless the store fails. A second total loss of the shard within that time can still adopt an upload that the first gave up.
If it follows a restore of data directories, the shard chooses among the earlier generation's streams by position, as before. Without any copy that names its generation, it adopts generation 0 and starts a new one, so it deletes nothing of the original.
