# The archive used unreserved descriptors, and needed an executable `/tmp`

**Found by** an independent model tester, by reading (leads 4 and 5 of the runtime area).

**Descriptors.** The object store ran up to 176 requests, each with a pooled connection or an open file, and as many for the source of a restore. With a low `ulimit -n`, they could take the descriptors of storage, which halts the broker (R7).
They now come from the socket budget: `ProcessLimits` allows one request per eight spare descriptors, and reserves two for each (`ProcessLimitsTest`). No real broker was driven to EMFILE.

**The zstd library.** It was extracted to the temporary directory at its first use. If that was full, read-only or mounted with `noexec`, every upload and restore point failed, although the broker logged that the archive worked.
`ZstdLibrary` now loads it at the start, and falls back to the state directory and the data directory. A broker that can use none of them does not start (`BrokerProcessIT#archiveWorksWithoutAUsableTemporaryDirectory`).

**Cost.** Below a limit of about 2,400 open files, a broker with an archive has a quarter fewer sockets, and fewer concurrent requests: 60 at 1,024 files, and 16 at 512.
