# A client kept a loss epoch through a restore from snapshots with memory

**Found by** a model that read the code. It was not reproduced on real processes.

**How it would show.** Brokers resume twice from the same snapshots, and each `cluster restore` draws a random loss epoch. If the second is lower, a long-lived client reports the spans that it saw acknowledged between the restores.
Resends of those lost records would get `DUPLICATE`.

**Cause.** The client fetched its loss epoch again only when it met a new leader process, and a snapshot with memory keeps the process ID. Release 0.4.0 had this fault on channels, and process IDs on direct connections extended it to those.

**Fix.** If a topic has a loss epoch, each new connection makes the client state none until fresh routes arrive, so that leaders ignore its spans. If the epoch has changed in either direction, the client forgets them.

**Test.** `SpanReportTest#recordsThatARestoreWithMemoryDroppedAreNotReported`.
