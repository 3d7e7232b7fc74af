# `token create` detached a mounted tokens file

An independent model tester found this, in the unreleased fix for [partial lines](token-create-damages-file.md).

**How it showed.** A container that mounts the single file kept its old contents, so it saw neither the new token nor later revocations.

**Cause.** The command renamed a copy over the file, and a bind mount keeps the inode.

**Fix.** It appends in place again, with synchronous writes. The line starts with `#` until it is complete, and a failure truncates the file, so no state has a partial token. It needs no lock file in a read-only directory.

**Tests.** `TokenCommandTest#creationKeepsTheInodeThatAContainerHasMounted` and `#creationThatExceedsTheFileSizeLimitChangesNothing`.

**Cost and limits.** A crash can leave a comment. `token upgrade` changes the first line, so it still replaces the file.
