# A tokens file that was created again stored retries twice

An independent model tester found this on real processes.

**How it showed.** After a restore, the brokers started with a new tokens file that had the old names. Health was `ok`, and 6,000 resent records were stored again.

**Cause.** The new file has another namespace key. Brokers compared the namespaces only at a reload, against the table in their memory.

**Fix.** Each data directory lists the namespace of every name that has had the right to produce, and a start or a reload with another one is refused. That also covers a name
whose last token was deleted before a new one was created.

| Where to remember it | Outcome |
|---|---|
| The registry | Rejected. It needs the finalization and a quorum, so a broker could not refuse at its start. |
| A state log of the storage | Rejected. A new broker that once started with a wrong file would then refuse the right one, and only a new command could end that. |
| A text file in the data directory | Chosen. Backups include it, release 0.2.0 ignores it, and an operator can delete a line. |

A broker with an empty disk accepts any file, but counts as impaired while its tokens differ from those of most others.

**Tests.** `RecreatedTokensIT` and `NamespaceFileTest`.
