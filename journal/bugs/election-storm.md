# Starved brokers took each other for dead

**Found by** the audit (finding G5 in [audit.md](../audit.md), known bug K19).

**How it showed.** `workload_in_rack_cuts` runs nine cold brokers and all clients on two cores. Within 150 s, the brokers had won 176 elections and started
75 recoveries. The health was not `ok` 150 s after the first cut had healed.

## Causes

1. **Fixed timeouts.** They ignored a pause of their own process, but not its shortage of CPU time. A loop's timers were 35 ms late on average and
   up to 1.5 s, while an election, a peer link and a follower's suspicion allow 0.5 s. Each false verdict added elections, recoveries and copies.
2. **The JIT compilers starved.** At nice 10, the 18 compiler threads got 0.1 cores together, so the brokers compiled very slowly.
   Whole processes also paused for up to 1.8 s, presumably waiting for such a thread. In two runs side by side that differed only in the nice value of
   C2, the pauses under load reached 848 ms at nice 10, and 179 ms at nice 0.

## Fix

Every event loop has a `StarvationEstimator`. It samples the longest timer delay of each 250 ms. If five of the last 32 samples exceed 40 ms, ten times
the excess, up to 3 s, is added to the loop's failure timeouts: Raft's election timer and quorum check, peer links, SWIM's probes, the checks of
impairment, the evidence against a stream's leader or follower, forwarding links, and the clients' connections.

The evidence is the observer's own delay, and never the suspect's. A timely broker therefore keeps its timeouts, whatever happens to a peer, and one
pause of any length extends nothing. A starved member grants votes as early as before, so any timely member can replace a dead leader. A reset connection
still counts at once. Heartbeats keep their intervals.

Compiler threads keep the nice value of the process. They and the collector have a slice of 5 ms instead of 100 ms, which is still longer than any other thread's.

**Rejected, by reasoning.** Timeouts that grow after each false suspicion: a short partition looks the same, and would slow the next failover on an idle machine.
A slower clock for all of Raft: it would also delay a starved leader's heartbeats to timely followers.

**Tests.** `CpuStarvationTest`, `StarvationEstimatorTest` and `ThreadPrioritiesTest`.

## Runs

Each is a single run, on two cores of a machine with 32 whose load average varied between 50 and 170. The brokers and clients got 1.9 cores, but
their speed varied by a factor of two, so only runs that ran side by side can be compared. About 40 elections belong to the cluster's formation, and each
cut causes real ones.

| Version | Elections; recoveries | Until the health was `ok` after each cut |
|---|---|---|
| Before | 176; 75 in 150 s, with one cut | Over 150 s |
| A: extended timeouts, except SWIM's and the coordinator's | 74; 27 in 150 s, with one cut | 138 s |
| Beside it: A with the compilers at nice 0 | 85; 28 in 150 s, with two cuts | 52 s, 74 s |
| All changes, at a load average of 160 | 82; 6 in 250 s, with one cut | Stopped after 150 s |
| All changes, at a load average of 110 | 93; 20 in 270 s, with two cuts | 72 s, 53 s |

## Cost

Brokers that are all starved replace a silent broker up to 3 s later, or 6 s where two timeouts follow each other. That lasts for about 8 s after the starvation.
A client whose own loop is starved waits as much longer. The compilers now take a full share of a contended core. The effect on the tail latency, for which
they had been lowered ([latency.md](../latency.md)), was not measured.

## What remains

**The schedule still fails on two cores** (`cases/known/workload-on-two-cores`). Its three cuts fit into the workload's 200 s only if the health is `ok` within about
30 s of each. With both cores saturated, moving the copies back to three racks takes longer, and one health request takes 2 to 6 s. Once the workload had ended,
the health was `ok` 4 to 7 s after a cut. No run on two cores reached the check of its history.

That limit used to show only after all three cuts, as "the workload ended before the faults". Release 0.2.0 fails with the same message (one run of 385 s).
Side by side on four contended cores, both versions listened after 40 s, and neither was healthy 150 s after the first cut. No regression showed, but no quiet machine compared them.
The case now stops at the first cut that misses the 30 s.

On four cores, one run with all changes passed, with no violation. The health was `ok` 26, 14 and 12 s after the cuts, and the longest delay was 8.6 s.
The old code was not run on four cores.

Without its forced handoffs, `ForwardingIT` passed in 19 s on six shared cores. On two, it had not finished after 149 s, which was not diagnosed. It therefore keeps them.

False verdicts are rarer, but not gone. A health report under this load also once named five running brokers as missing from closed streams, and listed the commands that
declare them lost. That advice now [needs evidence](late-replies-advise-data-loss.md).

The estimator does not help one slow broker among timely ones. A topic with 300,000 ranges, which K19 also names, was not run.
