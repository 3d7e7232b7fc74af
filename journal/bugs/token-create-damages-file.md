# `token create` left a partial line on a full disk

An independent model tester found this (`rights/03`).

**How it showed.** The failed command left either a valid line without isolation, which the repeated command inherited, or an invalid file.

**Cause.** It appended in place, without a sync or a rollback.

**Fix.** `TextFiles.replaceText` writes and syncs a copy, renames it, and syncs the directory. The token is printed afterwards, and the line is removed again if that fails.
Replacing a file can drop a concurrent command's line, so the `token` commands now take a lock. `token-namespaces` uses the same function, and had lacked the sync of its directory.

**Tests.** `TokenCommandTest#creationNeverWritesToTheFileThatBrokersRead` and `#tokenThatCannotBePrintedLeavesNoLine`.

**Cost.** The commands need the right to write the file's directory, and leave an empty lock file there. A container that mounts the single file keeps the old one, as a second tester showed. That is kept, because an append cannot be made atomic, and the manual now says to mount the directory.
