# Health advised an accepted loss for brokers that were only slow

**Found by** a run on two saturated cores ([bugs/election-storm.md](election-storm.md)), in which health listed `declare-lost --accept-data-loss` for five running brokers.

**Cause.** Four waits named every broker whose reply was missing, whether or not it ran: those of a closed stream, a recovery, a ballot, and a shard that reconciles after a loss.
A longer timeout had only made that rarer.

**Fix.** A broker that runs on the awaited disk is named only once its own reply shows a short or damaged copy (`DiskWaits`, `Ballot.findWait`). While such a reply is
outstanding, the flag is advised only if the absent disks are a majority by themselves. The finding still says `unavailable`, and lists the broker in `missingBrokers` if its closed copy is unreported.
The waits themselves, and the rules that end them, are unchanged.

**Test.** `RecoveryWaitTest` and `ElectionWaitTest`. `AcceptedLossTest#shardThatLostEntriesWaitsUntilForgottenStreamsAreFenced` expected the advice for three running brokers. It now demands the wait
without the advice while they run, and the advice once they are down.

**Cost.** A new coordinator names a damaged running broker only after its first report. The coordinator keeps a set entry for each short closed copy.

**What remains.** A broker that answers nothing for the failure timeout counts as down and is named, since a destroyed machine looks the same. The command probes it again, and retires no disk on which it answers.
