# Scripted failure cases

## Problem

Random seeds rarely hit a schedule such as "the append arrives between the fence and the closure",
and their deadlines are 5 to 10 s. Each known failure needs its exact schedule, and delays need tight
limits.

## Choice

A script drives the simulated cluster from the test method: hold these frames, run until that step,
pause this broker. A fault runs inside the task in which its step occurs. A hold that matched no
frame, or a step that never came, fails the test. The random workload was not reused, because its
clients have random timeouts and would hide which record a schedule concerns.

The build runs three seeds per test. A run with 90 seeds (14,010 tests, about 15 CPU minutes) found
most of the delays below; three seeds had passed. All figures are virtual time.

## Product faults

No script found a lost, repeated or reordered record. All faults concern healing or delay.

| Symptom | Cause | Fix | After |
|---|---|---|---|
| Closed streams stayed in two racks after the third returned | Repair looked only at the replica count | It adds a copy in an unused rack, then drops one from the crowded rack | Three racks |
| A broker with 200 ms fsyncs stayed coordinator | Only a hung disk (2 s) gave up Raft leadership | An outlier for 4 s hands it over, and is no transfer target | Moves, and stays away |
| A slow disk without streams would look healthy (found by reading) | The write delay sampled only waiting writes, and an idle broker writes once a second | It also counts the duration of the latest commit | Stays slow while idle |
| With one slow disk, p99 was over 1.5 x normal in 29 of 30 seeds, up to 2.5 x | Commits wait for both other disks, and replacement waited the 5 s meant for a dead broker | A slow member is replaced at the second evaluation | 1 of 90 seeds over (1.8 x); none in the next two runs of 90 |
| Repair had not begun 90 s after a rack loss, in 3 of 90 seeds | Each coordinator counted the 60 s from its own start, and member replacement changes the coordinator at 60 s | It takes the broker's own count of the downtime | 60 s |
| 1.8 s after a silent rack loss, in 4 of 90 seeds | The client sent its lookup to the broker that it had just found silent, then to another dead one, for 500 ms each | A new suspicion replaces the control link, and a handshake gets 200 ms | 1.33 s |
| 1.9 to 2.0 s when one follower was dead and the other could not hear the leader | Recovery needed two suspicions, or 1 s of stall and 900 ms more | One suspicion and the leader's report of no quorum suffice | 0.96 s |
| An open marker waited 30 s when the only live follower's connection stalled one way | The follower kept sending heartbeats, and did not know the stream, so neither end suspected the other | A follower that hears nothing sends none, so the leader redials | Under 5 s |

The client's first fix replaced the link only if its own broker was suspected. With nine brokers,
3 of 90 seeds still took up to 1.7 s, because the link led to another broker of the lost rack. Then one
seed took 1.53 s, because a broker that had left a request unanswered could be picked again. It is
now suspected too.

## Still open

- Each dead broker that a client picks for a lookup costs 200 ms. Producers do not know racks, so
  after a silent rack loss a few clients of a large cluster will exceed 1.5 s.
- The slow-disk p99 has little margin in a 15 s window: about 2% of commits meet a slow fsync on one
  of the two other disks until the slow one is replaced.
- The simulated network and disks have no bandwidth limit, so the repair test shows only the pacing.

## Wrong scripts

These failed for reasons in the script. No limit was changed.

- The corrupted Raft snapshot went unnoticed, apparently because a newer one in the write-ahead log
  had replaced its file. The script now causes a checkpoint first, and asserts that the member
  rejoins as a learner.
- Holding one parent's deliveries also held the topic's first, empty stream on the same brokers. The
  consumer now catches up first.
- A consumer started while its preferred replica was still starting, and read from another.
- A forced handoff named the killed coordinator as its leader, and rightly waited for it.
- The appends that start a recovery stayed held after the closure, and blocked the successor on the
  same connection. That exposed the one-way stall, which now has its own test.
- The coordinator's fake broker ignored commands for a stream that it had deleted. A real broker
  creates it again, which restoring the rack spread needs.
