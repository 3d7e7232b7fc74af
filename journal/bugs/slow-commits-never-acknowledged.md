# Records whose commits took over a second were never acknowledged

An independent model tester saw it twice with fsyncs of 1.05 to 1.2 s on all disks (lead L17). The simulator reproduces it.

**Cause.** After 1 s without a commit, a leader drops the waiting acknowledgements and rejects the records. The answer to a retry needs a
commit too, so it was dropped in turn. At 1.2 s there was a second cause: a write waits for up to two fsyncs, so every disk counted as
hung, and recoveries followed each other. With only the first fix, a send took 52 s.

**Fix.** The stall timeout is three times the previous commit's delay, between 1 and 5 s. A disk is hung only after 2 s without any commit.

**Test.** `SlowCommitTest`.

**Cost.** Directly after a slow commit, a leader notices a real stall up to 4 s later.

The lead also says that the blocks of stalled streams leave the memory total. That is deliberate, so that one stream does not pause the
others, and a stalled stream accepts no further records. This was only read, not measured.
