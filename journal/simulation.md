# Simulation

## Problem

The promises depend on races between seals and failures that real processes hit rarely and never twice. The simulator has
to reach them, and fail near the cause.

## Choices

These were made by reasoning; no alternative was built.

- **Two layers of checkers.** Client histories judge the promises, but only at the end of a run. Wrappers around the storage
  and the shard state machines feed a global model, so an invariant fails at the event that breaks it. Most planted broker bugs
  below were caught by the second layer.
- **Triggered faults.** A commit takes about a millisecond of a minute-long run, so a fault may wait for a protocol step and
  then hit one of the brokers that take part.
- **A subset of fault kinds per seed**, because a dense mix of all kinds keeps the cluster down and tests little.
- **Default failure detection timeouts.** Randomizing them would leave the availability deadlines without a basis.

## Seeds that failed

| Seeds | Cause | Fix |
|---|---|---|
| 290, 316, 695, 1395, 1431, 1434 (of 1 to 1,500) | Product. Repair unlisted a lost replica that was not marked complete, when it added the replacement. Marks lag, so that replica could be one of the two holders of the stream's end, which left one listed copy. No record was lost in these runs. | It stays listed until a majority is complete. |
| 20, 31, 59, 63, 86, 97, 131, 134, 154, 221, 240, 256, 431, 441, 463, 508, 547, 559, 598, 628, 638, 666, 696 (of 1 to 700) | Checker. A barrier response names no stream. When it had no intervals, the new barrier check could attribute it to another stream of that leader with an uncommitted block at the same position. | Attribute it to a stream that has committed the position. |
| 633 | Checker. Barrier retries share a request ID, and the check timed a response from the latest retry. | Time it from the first request on the connection. |

The workload changed after the first row was found, so those six seeds no longer run the same schedule. `RepairRegressionTest`
scripts the defect. Its first version crashed the lagging replica too, and passed without the fix: that replica was lost, and
replaced, first. It has to stay alive and incomplete.

## A clean first run proved nothing

The first 60 seeds, with all faults, were clean. To see whether the checkers could fail on the real system, 26 patches from
`mutations/` and "shortest log instead of longest" each ran for seeds 1 to 40. Seventeen were caught, fourteen of them by seed 3.
Three changes followed:

| Change | Why | Newly caught |
|---|---|---|
| One producer ID per record, resent much later | A busy producer piggybacks its acknowledged spans, which repairs a table that missed an import. | `coverage-as-spans`, `open-marker-confers-no-coverage` (seed 3) |
| A barrier counts as a reached position | A wrong barrier harms a client only if its routes are stale at that moment. | `barrier-only-open-intervals` (seed 13) |
| Writers stop at a fault, and consumers must catch up before any new record | A later block repeats a lost commit notice. | Nothing; `commit-notice-on-reconnect` still survives. |

Seven survive seeds 1 to 60, and were not tried on more: `commit-notice-on-reconnect`, `cut-off-replica-redirects`,
`fence-outlives-deletion`, `fenced-leader-stops`, `fenced-replica-keeps-reporting`, `reject-remainder-for-unknown-stream` and
`successor-ends-lost-attempts`. Only their scripted tests protect these rules.

## Result and cost

Seeds 1 to 3,000 are clean: 47.2 simulated hours, 789 M events, 0.6 CPU seconds per seed. Two builds in two JVMs gave equal event
counts. Rare branches, by seeds that reached them: a recovery copy 1,896, a block above the closed end 1,440, a Raft membership
change 1,116, a Raft snapshot transfer 959, a run above the closed end 747, repair 472, an expired cursor 251, an `UNKNOWN` replica 0.

The profile is flat: no method has more than 4%, and about two thirds of the samples are in product code.
