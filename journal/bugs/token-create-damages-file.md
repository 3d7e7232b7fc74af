# `token create` left a partial line on a full disk

An independent model tester found this (`rights/03`).

**How it showed.** The failed command left either a valid line without isolation, which the repeated command inherited, or an invalid file.

**Cause.** It appended in place, without a sync or a rollback.

**Fix.** `TextFiles.replaceText` writes and syncs a copy, renames it, and syncs the directory. The token is printed afterwards, and the line is removed again if that fails.
Replacing a file can drop a concurrent command's line, so the `token` commands now take a lock. `token-namespaces` uses the same function, and had lacked the sync of its directory.

**Tests.** `TokenCommandTest#creationThatExceedsTheFileSizeLimitChangesNothing` and `#tokenThatCannotBePrintedLeavesNoLine`.

**Cost.** The commands leave an empty lock file beside the file. Replacing the file broke mounts of it, so `token create` [appends again](token-create-replaces-mounted-file.md).
