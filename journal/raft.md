# Raft

## Problem

The metadata shards need a Raft that runs in the deterministic simulator, never blocks on fsync,
tells a wiped disk from the old one, and replaces members automatically. The last point makes
membership changes routine, and that is where MicroRaft 0.9 lost committed state in an earlier
evaluation (12 of 10,000 seeds), so the simulation was built around membership churn.

## Choices

| Question | Choice | Why |
|---|---|---|
| Callbacks | Everything runs from one `flush` | The host is never re-entered, and whatever arrives between two flushes is one message per follower and one write. |
| Writes | One in flight, with all changes since the last | Durability is two indexes that a truncation lowers. A queue of writes would need each callback checked against later truncations. |
| Append responses | Sent at once, carrying the durable index; sent again after the write | If responses waited for the disk, snapshots on a majority would trip check-quorum. |
| Vote requests | Only after the candidate's own write | Otherwise it could win on an advertised log, crash, lose that log's tail and count the delayed votes again. |
| Membership | One voter at a time, after an entry of the leader's term has committed | Joint consensus is not needed to replace one member: add a learner, promote, remove. |
| Removed members | Keep their store | One that is added again with an empty log could vote for a candidate whose old membership still lists it. |
| Snapshots for followers | Created on demand, for followers that respond; one chunk in flight | No second copy of the state stays on the heap. |
| Too many pending proposals | The leader steps down | Refusing one proposal would let later ones apply without it. |
| Pauses | The clock counts a gap between ticks as at most one heartbeat | One rule covers election timeouts, check-quorum and the silence reported to the host. |
| Leader reported down | Voters campaign 40 ms apart, in ID order after the leader | A new leader in under 100 ms of virtual time, in one term, also when the first voter lags. |

These were chosen by reasoning; the alternatives were not built.

## What the tests found

- **No leader with slow disks.** With 1 s writes, three members elected nobody in 30 s. The first
  guess was split votes alone, and spreading a candidate's timeout over four write durations did not
  fix it. The timer also ran during the write, so a member started the next pre-vote before its vote
  or request had left. The timer now starts when they leave. Both changes were kept; the second was
  not tried without the first.
- **A removed member kept asking for votes,** because its last ballot was repeated forever.
- **32 of the first 2,000 seeds failed;** the first of them had no leader after healing. After the
  first two changes above, 2 of 300 still did. The one examined was a fault of the test: a window of
  200 bytes cannot drain 1,600 entries in a fixed 7 s. The check now continues while logs grow within one
  term.
- **4 of the first 30,000 seeds failed.** In the one examined, the backlog ended in the leader's own
  removal, and the check fell into the handover. It now allows one election during the backlog, and
  all four pass with no change to Raft.

## Review of the convergence check (model-reviewed)

Both relaxations above were made after examining one seed each, so a model that had not written them
restored the earlier checks and ran seeds 0 to 29,999 again.

| Check | Failed seeds | Cause |
|---|---|---|
| A fixed 7 s | 306 | All have a window of 200 bytes or messages of 100 bytes. The five that were traced drain a backlog steadily, at 130 to 200 entries per second. With constant delays of 0.25 ms per message and 0.5 ms per write after healing, all 306 pass this same check. |
| Logs grow within one term | 4: 8130, 13461, 14837, 25620 | Each was traced. The backlog holds the leader's own removal, which commits after 11 to 19 s. The leader hands over, in one election, while the check runs. |

The test was wrong both times, and Raft is unchanged. The relaxed check was nevertheless weaker than
it had to be: it allowed one election for any reason, and waited without bound for a log that kept
growing. Planted bugs, and the failures in 100 seeds:

| Planted bug | Fixed 7 s | Relaxed | Now |
|---|---|---|---|
| Each leader steps down after 300 ms | 28 | 12 | 100 |
| Each leader steps down after 2 s | 1 | 1 | 100 |
| A leader appends a membership entry every 100 ms, forever | 8 | Never returns (all 100 stopped after 600 s of virtual time) | 100 |
| A rejected probe never moves back | 99 | 99 | 99 |

The check now bounds the log during the wait, allows an election only if it removed the leader, and
requires an unchanged leader status for 2 s after convergence. All 30,000 seeds pass it.

## A wrong guess: retransmission

The simulation sends about 44 entries per committed command. That looked like delayed rejections
each resending the window, so requests got an attempt number and only an attempt's first rejection
counted. Over 500 seeds the entries sent rose from 9.5 M to 14.8 M, and the change was dropped. The
likelier cause is going back in the log under constant reordering, in seeds whose window holds up
to a thousand messages. The default window holds four full ones, and TCP does not reorder.

## Evidence

A seed is 20 s of faults on 7 members: crashes that lose the unsynced write, pauses, symmetric,
one-way and partial partitions, loss, duplication, reordering, wrong failure hints, transfers,
snapshots and membership changes. Some faults are aimed at the moment of an election or a change.

    mvn -pl consensus test -Dtest=RaftSimulationTest -Draft.seedCount=30000

All 30,000 seeds pass, in 4 minutes on 5 cores. They cover 347,000 leaderships, 13.5 M commands,
2.4 M reads, 263,000 additions, 237,000 removals (49,000 of the leader), 702,000 snapshot chunks,
53,000 truncations of durable entries and 61,000 lost writes.

Planted bugs, and the seeds on which the simulation failed:

| Planted bug | Failed seeds |
|---|---|
| Four voters commit on two acknowledgements (MicroRaft) | 55 of 500 |
| A removed candidate counts its own vote (MicroRaft) | 42 of 500 |
| Two membership changes at once | 161 of 500 |
| A membership change before a commit in the leader's term | 0 of 500, 2 of 3,000 |
| An entry of an earlier term commits by replica count | 0 of 500, 2 of 3,000 |
| A follower acknowledges before fsync | 28 of 500 |
| A leader counts its own log before fsync | 37 of 500 |
| A vote leaves before fsync | 1 of 500 |
| A read skips the confirmation round | 39 of 500 |
| The disk ID is ignored | 284 of 500 |

The 300 seeds of the regular test miss two of them, so each also has a scripted test, which the
patches `mutations/raft-*.patch` name.
