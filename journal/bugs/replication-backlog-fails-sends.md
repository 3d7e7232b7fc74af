# Producers that saturated the links got `KEY_UNAVAILABLE`

**Found by** an independent model tester, as the case `core3/02-overloaded-link-fails-sends`.

**How it showed.** 100 producers sent without a pause over links of 100 Mbit/s. In some runs nothing was acknowledged for 10 s. Later, 9,000 to 100,000 sends failed with `KEY_UNAVAILABLE`.

**Cause.** [Admission](../admission.md) measured only the CPU and the disk. A leader receives twice as fast as it can send to two followers, so its uncommitted bytes grew toward the memory limit. They reached 43 MiB in an instrumented run, which is 7 s of replication.

- The end marker of a handoff waited behind that backlog. Its keys were held and then rejected for more than the 3 s after which a client counts them as unavailable. The other stream still committed, so the clients failed the waiting records.
- Above 24 MiB, a gap of 200 ms between commits counts as a stall, which drops the waiting acknowledgements. The simulator shows this. It probably caused the 10 s without acknowledgements, which the instrumented run did not have.

**Fix.** `ReplicationWindow` limits a broker's uncommitted bytes to those that it committed in the last second, and to no less than 2 MiB. The rest waits in the admission queue, the sockets and the clients, where no marker waits behind it.

**Wrong guess.** The stall rule was suspected of causing the failed sends. The instrumented run had 68,000 of them, and no leader was stalled during the load.

**Tests.** `ReplicationBacklogTest`. Without the fix, its handoff takes 6.6 s, and its burst is resent.

**Cost.** A broker whose commits take over a second admits 2 MiB per commit. A stream that loses its quorum can fill the window, and then delays the broker's other streams until it counts as stalled, usually after a second.

**What remains.** If replication gets less than about 0.7 MiB/s, the minimum window still takes 3 s. A client also starts its connection to a new leader with a full window.
In one run with the fix, the followers of such a leader took it for silent, which caused one recovery and no failed send. `LeaderConnection` [did not count a partial block as input](large-block-causes-recovery.md), which may be the cause.

The same load on six brokers still fails sends: 1,185 to 28,412 in three of three runs at commit df30f5c0, and 40 and 10,858 in two of four runs with the fixes for slow inbound links and partial blocks.
No broker was impaired in any of them, and the machine was busy. The cause is not known, and no test in this repository shows it.
