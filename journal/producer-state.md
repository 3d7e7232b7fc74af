# Producer state: one page format for transfer, checkpoint and durability

**Problem.** A new leader needs every stored sequence of its interval (I5), on a majority and durably,
without pausing the data loop for a table of 20 MB.

**First plan, dropped before it was written.** Log each imported page as it arrives, take a full
snapshot every 30 s, and count a replica's own blocks as durable coverage because they can be
replayed. Two faults showed on paper:

- Replay needs the stream's closed end. If all replicas lose power before they hear of the closure,
  and retention deletes the stream meanwhile, the coverage is gone and the interval can never open.
- A full snapshot of 500,000 entries stops the data loop for tens of milliseconds.

**Choice.** Entries are linked in the order of their last change. A page holds the entries changed
after a version, and only a page that reaches the end holds coverage. A peer pulls such pages, the
checkpoint appends them to a state log, one per loop pass, and compaction collects them from version
0. "Durable coverage" for an open marker means that the pages through now are fsynced, so it does
not depend on any stream. Retention keeps a stream while an open marker still waits for it.

**Fences after deletion.** The starting design keeps a fence until the leader's incarnation has
ended, which no replica can know for sure. Each broker instead stores the highest deleted stream ID
per shard, and never activates a stream at or below it. A live stream that is refused by mistake
loses one follower and is replaced.

**Followers do not resume after a restart.** Any stream found on disk is fenced. The fence then needs
no record of its own, and no marker is ever replayed. The cost is one recovery per stream when a
follower restarts, which takes about as many fsyncs as the handoff that would replace it.
