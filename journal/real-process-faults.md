# Faults on real processes

**Problem.** The simulator cannot show what signals, sockets and the JVM do. Scenarios needed
partitions, lost acknowledgements and faults at a given step of a seal, on unmodified brokers.

All figures below come from a 32-core machine shared with other work, at a load average of 30 to 130,
from single runs. They show causes, and are not measurements of the targets.

## Injecting faults

| Option | Why or why not |
|---|---|
| Hooks in the broker | Exact, and they see local messages. But they are remote control in production code. Not built. |
| Packet filter rules | Need root, and cannot see a step. Not built. |
| A frame-aware proxy that brokers advertise | Chosen. `Hello` names the sender, so one port per broker gives every directed link. |

- Sending SIGSTOP takes longer than a step of a seal. The proxy therefore holds all frames between
  brokers from the step until the fault is applied.
- Steps count only at their first frame, because every message is repeated. Messages between a
  coordinator and its own broker are invisible, so a trigger can force handoffs until it fires.
- A late resend repeats only acknowledged requests. An unacknowledged suffix, sent by another client,
  could rightly overtake an earlier record of its key, which would be a false violation.
- A network fault that affects no frame fails the run. That caught the first late resend, which sent
  its requests before `HELLO_RESPONSE` and was disconnected: it would have passed while testing nothing.
- To stall a live leader during a recovery, a follower is killed and started again. Its return starts
  the recovery, and its short log makes the copy step occur.

## What the runs found

No run lost, repeated or reordered a record, or failed a send: the mixed scenario three times, and the
27 stalls twice each. The findings were delays.

**A graceful stop stalled consumers for up to 737 ms, while acknowledgements continued.** In a cluster
of three, a drained broker is still a follower and still has subscribers. An exiting JVM stops Java
code, then waits for threads in native calls before the process ends, so its sockets were open and
silent. The broker now closes them first. The next run's longest delay was 46 ms, but it also had
other speed changes, so the gain of this one alone is not known.

**A coordinator that was cut off fenced every stream of its shard.** It saw all leaders as dead, and
sent fences before its own loss of quorum was detected. Under an inbound cut they arrived at once, and
under a full cut when it healed. It now confirms its leadership first, which costs one round trip per
recovery. Test: `HealingTest.coordinatorThatReceivesNothingFencesNoStream`.

**Losing one rack stopped a quarter of the keys for the whole fault**, 6.3 to 10.8 s. The first guess
was that the faults came too close together for the rack spread to return. With 14 s between them,
nothing changed. The logs showed replica sets with two members in one rack that were never improved:
any forced handoff suspended the repair of rack spread for the whole topic for five minutes, in case
an operator had chosen the set. Now only sets that a handoff named are exempt. The same three rack
faults then cost 0.93 s (cut), 1.12 s (pause) and 0.25 s (kill). Test:
`HealingTest.forcedHandoffWithoutNamedBrokersDoesNotDelayRackSpread`. The same defect was found and
fixed separately at the same time, and that equivalent fix was kept.

**A paused leader cost about 1.45 s or about 0.9 s.** The difference matches the client's 500 ms
timeout for a route lookup sent to the paused broker. A change to the client's control connection,
made separately, removed most of it: the longest delay of the 27 stalls fell from 2.4 s to 1.3 s.

## Found here, fixed later

A broker that received nothing but still sent heartbeats delayed records for the whole 4 s cut, and one
that was cut off from its peers but not from clients cost up to 2.3 s. See
[partial-partitions.md](partial-partitions.md).

## One slow disk

A single run of `figure-slow-disk.json` gave a p99 ratio of 1.53, against a target of 1.5. The first guess
was the handoffs away from the slow broker. The per-second windows of three later runs, on a quiet 32-core
host, do not support it: the p99 rises from about 7 ms to about 9 ms in the fault's first second, before any
handoff, and stays there after the broker leads nothing, while the median does not rise. With three brokers the
slow disk cannot be replaced, so each commit waits for the slower of two disks instead of the second of three,
and every slow fsync of either shows. The simulator, where 1% of fsyncs are slow, has the same pattern.

Nothing was changed for it. The three runs gave 1.46, 1.35 and 1.40. The ratio thus depends on the fsync tail
of the good disks, and a disk with a longer tail can miss the target.

## Graceful restarts on a noisy host

At `e2cdc25`, two runs with 82 to 104 s of host wait had maxima of 116 and 222 ms, above the 100 ms target.
Alone on a quiet machine and alternating, that code had 28, 29 and 36 ms, and `4ba2e0a` had 50, 25 and 49 ms.
