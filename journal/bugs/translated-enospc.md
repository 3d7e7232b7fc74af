# A translated message for a full disk halted every broker

**Found by** an independent model tester: `review/04` and `reports/02`.

**How it showed.** With German messages and no free inode, all brokers exited with 70, and again at each start.

**Cause.** The JDK reports `errno` only as the C library's text. `ChannelFile.classifyFailure` knew the English texts, and otherwise demanded zero usable bytes.

**Fix.** A broker calls `setlocale(LC_MESSAGES, "C")` first, which also overrides `LANGUAGE`. An environment variable in the launcher would miss other ways to start the JVM.
The fallback on usable bytes is gone: it also took any write error for a full disk when `statvfs` failed (L19).

L19 also said that `cp -al` links the reserve files, so that releasing them frees nothing. The space monitor now replaces a reserve file that has another link.

The third part of L19, by reading: `MappedMemory` allocates its page at the start, so a later store needs no space on a file system that overwrites in place. A failed sync of the state directory still stops the broker,
as a failed sync of the data directory does.

**Tests.** `ChannelFileTest#writeErrorIsNoFullDiskAlthoughTheFreeSpaceCannotBeMeasured`, `SystemMessagesTest`, which needs the C library's German messages, and `FileStorageTest#hardLinkedReserveFileIsReplaced`.

**Cost.** System errors in a broker's log are in English. A hard-linked backup keeps its own copy of the reserve, up to 96 MiB.
