# A topic with over 302,000 ranges was backed up, but could not be restored

An independent model tester found this (`backup/04`).

**How it showed.** Every attempt failed with "command of 16640096 bytes exceeds 15728640".

**Cause.** The import proposed all ranges of a topic in one change, and 2,048 closed streams whatever their size.

**Fix.** Ranges and streams are proposed in parts of 1 MiB, which release 0.3.0 applies too. A writer now refuses an extent or a point above the readers' limit of 64 MiB, so such a backup fails visibly instead of being unreadable.

**Test.** `LargeRestoreTest`.

**Cost.** None. A point is still one object, so a shard with about 1.2 M ranges, which needs four times the default limit, cannot be backed up. The index of an open stream still grows with its age.
