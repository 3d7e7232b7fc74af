# The coordinator's side of the seals

## Problem

Any message can be lost, any coordinator can die between two steps, and gossip can be wrong in both
directions. The time from an end marker to the successor's Open, and all of a recovery, is visible
to clients. Thousands of operations run at once.

## Choices

**State, not events.** Pending operations live in the Raft state, per stream, with a version. The
coordinator repeats the whole list until the leader has completed it. A new coordinator sends one
Assign per open stream and has then caught up. Each change in a command is a compare-and-set that is
ignored if its precondition fails, so the changes of one loop pass share one Raft entry, and no
caller needs a result: administrative requests read the state afterwards.

**One pending plan per range,** with an unconfirmed Open counting as one. This single lock is what
keeps a plan's marker behind its parents' open markers.

**Steps run on events.** Timers only resend and time out, and are not scheduled while nothing is
pending. With 1 ms per message and per commit, the tests require a recovery and a handoff to finish
in 20 ms of virtual time, which no timer could meet.

**The recovered end is the longest log of the majority with the shortest logs.** With two of three
replies that is the longer one; with three it is the median, which a majority already holds. The
alternative, fixing the end at the first majority, waits forever if the holder of the longest log
fails during the copy, although the other two replicas could finish.

**A handoff whose target has failed reopens on the source.** Opening on a third stream would need a
placement decision in the client-visible part, and a stream without producer state. The source has
just committed a marker, so it has a quorum and the state. The policy then plans again.

**A recovery always opens a new stream,** with a majority that has just replied. Reusing a stream
that the survivor already leads would save a later handoff, but its followers may lack the producer
state, and it may be failing for the same reason.

**A draining leader is handed off, not recovered.** A handoff serves until its end marker, and a
recovery pauses from the fence on. Recovery is the fallback after 900 ms.

## Keeping recoveries from looping

| Input | Would loop because | Rule |
|---|---|---|
| Gossip says the leader is dead | The survivor that replied may be dead in the gossip too | Only a change in the gossip acts |
| Gossip has another incarnation | It may be older than the stream's | The broker is probed with an Assign |
| Both followers suspect a leader that reaches the coordinator | It answers the fence and could lead again | It gets no leadership for 10 s |
| A follower answers UNKNOWN for every new stream | With three brokers it is in every successor | Ignored while the stream is younger than 900 ms |
| The coordinator was paused | Every Assign looks timed out | The timeout counts polls, not time |

## What went wrong

The first repair rule dropped a lost replica from a closed stream's list when it added the
replacement, unless the lost one was marked complete. Marks are committed once a second, so an
unmarked replica could be one of the only two holders of the end. The tests with fake brokers missed
it; the simulator found it in 6 of 1,500 seeds. A lost replica now stays listed until a majority is
marked complete.

## Evidence

`RandomCommandTest` applies valid, stale and repeated changes, and checks tiling, Locate against a
linear scan, and that a member restored from snapshots stays byte-identical. `RandomFaultTest` runs
the coordinator against fake brokers with 10% loss, reordering, crashes, wrong gossip and coordinator
changes; 1,500 seeds converged (`-DseedCount=1500`).

## A restarted replica is not trusted alone

A review found, by reasoning, a way to lose an acknowledged record that two disks held. One flipped
bit in a broker's last group commit looks like a torn write. I8 notices that only if a peer remembers
the higher sync counter, and after a power loss of all brokers none may. A recovery that heard first
from that replica and from the lagging one then closed the stream without the record.

A fenced replica now says whether it was read from disk after a restart. If the replicas that never
restarted are no majority, the recovery waits up to 1.8 s for all three and takes the longest log. A
failover after a kill or a pause is unaffected, since both survivors ran throughout. The first version
of this rule waited forever for a preferred holder that had replied and then died;
`recoveryUsesAnotherMajorityIfLongestLogBecomesUnreachable` caught that. The remaining gap is a replica
whose lost writes include the stream's creation: it answers as if it had never restarted.

That left three known ways to lose the record: the other copy was not copied within 1.8 s, its broker
failed again, or the creation was lost. The options:

| Option | Verdict |
|---|---|
| Tell damage from a torn write, with a checksum per sector | A zeroed or stale sector still looks unwritten. The last write before a power loss is undecidable on one disk. |
| Prove each group with another fsync before acknowledging | Doubles the acknowledgement latency of every record |
| Wait for the third replica forever | A power loss that destroys one broker would stop its streams for good, although no disk was damaged |
| Wait as long as I8 waits for a witness, 30 s | Chosen |

The wait is nearly free. A broker that restarts beside a silent peer already waits 30 s for I8, and the
recovery counts that downtime. Only a peer that confirms and then fails adds a wait. For the lost
creation, a stream's metadata records its followers' incarnations. A copy that a fence created counts as
restarted if its process is a later one. Counting every such copy would have stalled an ordinary failover
for 30 s, whenever a leader died before one follower had heard of the stream.

Two tests had expected a closure within 1 s and 3 s while the possible holder had been down for only a
moment, which is the loss itself. They now let it be down for 30 s first, and allow 1 s.

Seed 7145026 then missed the simulator's failover deadline: one broker restarted, another went down at
once, and the wait outlasted the 15 s plus 10 s in which the checker expects service after a double fault.
The deadline stayed, and the wait is now 20 s.

Seeds 1113336 and 1167885 stalled a single failover. Their topic was created before the coordinator knew
one founder's incarnation, so that founder counted as restarted. A broker whose process initialized its
disk now never reports a copy as created by a fence: it has no earlier writes to lose.

A model review found two more gaps by reading. The 20 s ran from the first majority, so a holder that
replied after 19 s had one second to be copied; each further reply now restarts the timeout. And one
delayed message from a broker's previous disk could have ended the wait; the registry must now agree.

## A coordinator on a new process

Each process counted a broker's downtime from its own start, so a coordinator on a broker that had just
joined began the 20 s again (seed 2149709), and likewise the repair delay.

| Option | Verdict |
|---|---|
| Count from the replicas' restart | Unsafe: after a long time without a coordinator, the first two replies would decide at once |
| Put downtimes in each broker's gossip | After a rack loss among 1,000 brokers, every payload would list 333 of them |
| Keep the leadership in place during the wait | Does not help when the coordinator fails |
| A new coordinator asks its shard's voters once | Chosen: four requests, and only if some broker has been unreachable since the process started |

The longest answer alone would let one partitioned voter shorten the wait. The adopted downtime is
therefore at most the time since any responder last reached the broker. A responder that has never
reached it gives only a lower bound. The adopted value is used by the coordinator alone; I8 and member
replacement still count from the process's own start.

Reading this code showed a gap in the other direction. Time in which a coordinator reached a broker only
through a relay counted as downtime once the relay route ended, which could skip the wait. It no longer does.
