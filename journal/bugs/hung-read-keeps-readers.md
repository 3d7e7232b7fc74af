# A hung disk read kept its readers

Independent model testers found it twice (`reads/03`, `storage/02`).

**How it showed.** With the disk of one broker hung, consumers that replayed from it got neither records nor an error for 90 s.

**Cause.** The hold timeout skipped a subscription that waited for a read, and the delivery loop kept sending heartbeats. After eight
hung reads, every later read of that loop queued behind them, including those along handoff chains.

**Fix.** `BlockReader` ends every read in its callback or its timeout handler, which redirects the consumer to another replica. Only the
time on the disk counts, so a long queue on a working disk redirects nobody. Waiting reads time out when all running ones have.

A fixed timeout would redirect forever if the reads of all replicas were slow. It is therefore the hold timeout plus twice the longest
recent read that did complete.

**A bug of the first fix.** That extension was at most 10 s, and it decayed while a read ran. Another independent model tester delayed
every read on all replicas by 3 s. Abandoned reads queued beyond the limit, and a consumer got no record at all. The extension now
has no limit, and does not shrink during a read. That alone did not help, because each attempt still queued another read. A loop therefore starts no
read of a stream while one of its reads is overdue.

**Two more, found by reading.** Without a limit, a hang of 10 minutes gave the readers of the next hang a timeout of 20 minutes. One read now
raises the extension to at most 20 s, or to twice its own extension. A series of slow reads thus still reaches any duration.

Hung reads also held all slots of `TransferScheduler`, so peers got neither producer state nor cached blocks from that broker. Only
reads of the disk take a slot now. Every other request waits just for the connection's queue.

**Test.** `HungReadTest`, which also covers the refusal of reads behind an overdue one.

**Cost.** The first read that takes over 400 ms is wasted, and its consumer changes replicas. A new consumer may still select the hung
replica, and then loses that long.
Reads that take a minute on all replicas are wasted three times on each.
